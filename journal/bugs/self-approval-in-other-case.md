# A person approved their own request in another letter case

- **Found by:** an independent model tester of the connectors and elevation.
- **Symptom:** tokens for `Alice@example.com` and `Alice@Example.com` gave both approvals of a request by `alice@example.com`.
- **Cause:** the rules on the requester and on distinct approvers compared subjects exactly.
- **Fix:** from format 4, both rules and the list of approvable requests ignore ASCII case, unless the directory has a user for each of the two subjects.
- **Cost:** two people outside SCIM whose subjects differ only in case count as one for approvals.
- **Not covered:** one person with two unrelated subjects, such as a certificate's and a token's.
- **Test:** `internal/state/writes/elevation/request_letter_case_test.go`.
