# A token's groups escaped the bounds on writes

A model found it by reading the code. Unit tests reproduced each of its three effects; no lost lease was shown on processes.

- **Symptom.** With 16 KiB of groups, one caller's single revokes could fill 470 MiB of the leader's queue. They also filled a follower's control queue, which then dropped lease messages, and passed the limit on refusals.
- **Cause.** Each proposal carries its caller, but only its writes were weighed.
- **Fix.** The sequencer weighs the caller, and the limit on refusals charges its groups. Once the control queue is half full, proposals take the replication channel.
- **Cost.** A caller of 8 KiB is paced from about 120 concurrent single writes, instead of 2,000. Revokes beyond that half wait behind batches.
- **Test.** `TestLargeCallerCountsTowardTheBoundsOnBytes`, `TestUrgentProposalsDisplaceNoLeaseMessage` and `TestRefusalsAreChargedForTheGroupsOfTheirCaller`.
