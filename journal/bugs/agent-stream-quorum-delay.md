# On an agent's stream, a quorum check delayed the others

An independent model tester of the clients found it.

- **Symptom.** An ordinary check took as long as the quorum check in the same message.
- **Cause.** The forwarded checks of a slice are answered together.
- **Fix.** Quorum checks are forwarded separately. That left the checks that are expensive or wait for a write, so an agent now sends the results of a stream as they arrive. Those that arrive before its next turn share a response.
- **Cost.** A slice can take several responses. That was not measured.
- **Test.** `TestForwardedQuorumCheckDelaysNoOther` and `TestWaitingCheckDelaysNoOtherOfItsMessage`.
