# A pending request from before the upgrade survives a deactivation

- **Found by** an independent model tester of the state machine.
- **Symptom.** In format 3, `user:Carol` requests access, and her SCIM name is `carol`. After the upgrade she is deactivated and reactivated, and the request can still be approved.
- **Cause.** The offboarding does not find the request under that spelling, so it is never canceled. `checkApprovable` refuses it only during the suspension or after a reuse.
- **Fix and test.** None yet. The bug is open.
