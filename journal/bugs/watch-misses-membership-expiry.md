# A watcher missed the expiry of a membership

- **Found by:** an independent model tester that compared other products' bug reports.
- **Symptom:** a program that followed the documented rules kept a connection open.
- **Cause:** `MEMBERSHIP_EXPIRED` of a subject had no `cascades`.
- **Fix:** it always has.
- **Cost:** watchers check again after each such expiry.
- **Tests:** `TestExpiryOfAMembershipCascades`.
