# An uncommitted move of a cold start's founder stopped all five voters

Found by an independent model tester of the operator's tools.

- **Symptom.** The founder's log ended with its own move, whose outcome was unknown, so the machine had stayed. Nobody could fetch from it.
- **Cause.** The cold start committed the move, and the others took the new address from the founder's status.
- **Fix.** A replica without a Raft ID ignores a list in which the sender's own entry differs, while that sender's last entry is a membership. The other four then serve, and the founder needs its move completed or undone.
- **Cost.** None.
- **Test.** `TestColdStartSurvivesAnUncommittedMoveOfItsFounder`, with a mutant.
