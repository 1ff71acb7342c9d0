# A check that waited for a final expiry delayed valid ones

Found by an independent model tester of the clocks.

- **Symptom.** While the syncs of all voters hung, the check of a valid grant failed after 3 s. It shared a stream message with one whose grant had just ended. [The wait for a delayed renewal](delayed-renewal-follows-expiry.md) caused this regression.
- **Cause.** Checks that had waited together for a quorum round were answered together.
- **Fix.** A stream answers the decided checks after each attempt. The replica returns them to the check process as soon as another waits for an expiry.
- **Cost.** The waiting checks are forwarded again.
- **Remains.** A `BatchCheck` is still answered as a whole, and so are the expensive checks of one message.
- **Test.** `TestCheckThatWaitsAgainDelaysNoOtherOfItsRound` and `TestForwardedCheckWaitsForNoExpiryOfAnother`.
