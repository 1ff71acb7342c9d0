# A pending request from before the upgrade survived a deactivation

- **Found by** an independent model tester of the state machine.
- **Symptom.** In format 3, `user:Carol` requests access, and her SCIM name is `carol`. After the upgrade she is deactivated and reactivated, and the request could still be approved.
- **Cause.** The offboarding does not find the request under that spelling, so it was never canceled. `checkApprovable` refused it only during the suspension or after a reuse.
- **Fix.** Format 4 already counts the offboardings of each lowercase subject. A pending request from before the upgrade is `REVOKED` once that count is not zero.
- **Cost.** One read of the store for each read of such a request. It has no `closure`, and the offboarding's audit record does not count it.
- **Test.** `TestOffboardingEndsTheRequestOfAnotherSpellingFromFormat3`.
