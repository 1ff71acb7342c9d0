# A SCIM request that waited at a stalled node undid a later offboarding

Found by an independent model tester of the clients and connectors.

- **Symptom.** A PUT with the unchanged `active: true` reached a follower that was cut off or paused for 0.45 s. Another node acknowledged the deactivation. The PUT then succeeded, and the leaver was active again.
- **Cause.** The request's `read_index` came from a linearizable read, which returns the index at the end of its wait.
- **Fix.** It is the replica's applied index at the arrival, and for 1 s after a stall the one from before the stall. A removal between that and the linearizable read may have come first or last, so the request gets 409. A delay before the request reaches the node cannot be seen, because SCIM requests carry no time.
- **Cost.** A replica with SCIM samples its index every 25 ms. A real reactivation just after a removal must be repeated if its node lags.
- **Test.** `TestRequestThatIsReadAfterAStallGetsTheIndexFromBeforeIt`, `TestEarlierRequestDoesNotUndoAnOffboarding`
