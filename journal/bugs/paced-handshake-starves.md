# A paced handshake could starve behind those of its host's checks

Found by a model that read the [pacing of reconnections](overload-outlasts-its-cause.md#pacing-the-reconnections). An independent model tester of the tools saw it once.

- **Symptom.** While a host's JSON checks reconnected faster than their pace, another connection of that host, such as a revoke's, could wait until its handshake timed out.
- **Cause.** The newest waiter always went first, and one whose client had left still took a turn.
- **Fix.** A disconnected waiter takes no turn, and one turn in 16 goes to the oldest that is connected.
- **On processes.** Beside 64 threads that abandoned their checks, 2, 3 and 3 of 60 revokes on new connections failed after 10 s, and 2, 4 and 2 with the third release, which has no pacing.
  With the fix none failed in five runs, and the slowest took 2.2 s.
- **Cost.** That turn can go to a check that is about to time out.
- **Test.** `TestPacedHandshakeIsNotStarvedByThoseThatTimeOut`
