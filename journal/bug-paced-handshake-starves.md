# A paced handshake could starve behind those of its host's checks

Found by a model that read the [pacing of reconnections](bug-overload-outlasts-its-cause.md#pacing-the-reconnections). It was reproduced only in the test.

- **Symptom.** While a host's JSON checks reconnected faster than their pace, another connection of that host, such as a revoke's, could wait until its handshake timed out.
- **Cause.** The newest waiter always went first, and one whose client had left still took a turn.
- **Fix.** A disconnected waiter takes no turn, and one turn in 16 goes to the oldest that is connected.
- **Cost.** That turn can go to a check that is about to time out.
- **Test.** `TestPacedHandshakeIsNotStarvedByThoseThatTimeOut`
