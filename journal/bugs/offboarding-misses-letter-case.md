# A SCIM offboarding missed a subject that differs in letter case

- **Found by:** a model that read the manual's warning, and an independent model tester of the connectors.
- **Symptom:** the provider sent `Alice@example.com` as `userName` and `alice@example.com` in its tokens. The deactivation succeeded, and her grant and her token still worked.
- **Cause:** RFC 7643 defines `userName` as case-insensitive, and subjects are matched exactly.
- **Fix:** from format 4, the offboarding's suspension refuses the credentials of every ASCII spelling. It also revokes the lowercase one and those that have a grant, a request or a role.
  Apply records each spelling with an uppercase letter for that. No access passes between spellings, and a new user with any of them is a reuse.
- **Grants from before format 4** have no recorded spelling. A process lists the check index's names with an uppercase letter once, at its first change of a user. That list differs between replicas, so apply takes
  only the names that have a live record from before the upgrade in the store. A pending request from then is not found, and [ends by a count of offboardings](earlier-request-survives-deactivation.md).
- **Cost:** one read of the store for each grant to a subject with an uppercase letter. In an upgraded cluster, one pass over the names in each process, and the memory of the list. None was measured. An offboarding finds 8 spellings from before the upgrade and 8 from after it.
- **Rejected:** lowercasing at both entry points, which renames existing subjects; a scan of the check index for each offboarding, whose work grows with all subjects; a scan of all grants at the upgrade, which either stalls apply or misses an offboarding meanwhile.
- **Tests:** `internal/integration/scim/letter_case_test.go`, `TestOffboardingOfCaseVariantsSurvivesARestart`, `internal/state/writes/provisioning/earlier_spelling_test.go`.
