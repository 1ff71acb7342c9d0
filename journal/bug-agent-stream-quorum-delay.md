# On an agent's stream, a quorum check delayed the others

An independent model tester of the clients found it.

- **Symptom.** An ordinary check took as long as the quorum check in the same message.
- **Cause.** The forwarded checks of a slice are answered together.
- **Fix.** Quorum checks are forwarded separately. The fix is partial: a check that is expensive, or waits for a write, still delays its slice. A pending batch for each check would cost a response for each.
- **Test.** `TestForwardedQuorumCheckDelaysNoOther`.
