# Open: a delayed batch of `apply` follows the takeover of its lock

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A proxy stalls the connection of one run for 12 s, just as it sends the batch that adds a member. A second run takes the lock over, and gives the group a grant. The batch then arrives, and the member has access that neither file allows. The first run exits with 2, because `Lock.VerifyHeld` finds the takeover, but undoes nothing.
- **Cause.** `Lock.BatchWrite` tests the age of the token only in the client, before it sends.
- **Suggested fix.** Let the cluster compare the token with each batch, as a precondition. That needs a new format.
- **Test.** `TestKnownIssueDelayedBatchFollowsTheTakeoverOfItsLock` is expected to fail.
