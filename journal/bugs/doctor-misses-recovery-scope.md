# Doctor passed although no authority could end an outage

Found by an independent model tester of upgrades.

- **Symptom.** With `grantd-subject` lines on the cluster's own authority, `confirm-disks`, `accept-data-loss` and a replacement without a quorum were refused, which showed only in the outage.
- **Cause.** No rule compared the scopes with the two subjects that those commands need.
- **Fix.** The finding `recovery_not_permitted`. The scope is still enforced as written, because an operator can mean it.
- **Cost.** None.
- **Test.** `TestDiagnoseWhatADevClusterCannotInject`.

A model tester of the fixes found that another authority's scope hid the finding. Only the issuer of the server certificate now counts, if `ca_file` has it.
