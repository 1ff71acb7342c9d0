# A SCIM offboarding missed a subject that differs in letter case

- **Found by:** a model that read the manual's warning, and an independent model tester of the connectors.
- **Symptom:** the provider sent `Alice@example.com` as `userName` and `alice@example.com` in its tokens. The deactivation succeeded, and her grant and her token still worked.
- **Cause:** RFC 7643 defines `userName` as case-insensitive, and subjects are matched exactly.
- **Fix:** from format 4, the offboarding's suspension refuses the credentials of every ASCII spelling. It also revokes the lowercase one and those that have a grant, a request or a role.
  Apply records each spelling with an uppercase letter for that. No access passes between spellings, and a new user with any of them is a reuse.
- **Cost:** one read of the store for each grant to a subject with an uppercase letter, not measured. Only 8 spellings of a subject are recorded,
  and none for a grant from before format 4, so such a grant to another mixed-case spelling still needs `revoke-subject`.
- **Rejected:** lowercasing at both entry points, which renames existing subjects; a scan of the check index for each offboarding, whose work grows with all subjects.
- **Tests:** `internal/integration/scim/letter_case_test.go`, `TestOffboardingOfCaseVariantsSurvivesARestart`; `TestKnownIssueOffboardingMissesAMixedCaseGrantFromFormat3` is expected to fail.
