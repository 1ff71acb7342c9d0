# A check process with a hung event loop was never replaced

An earlier model's review had listed it as open.

- **Symptom.** No such hang has been seen. The connections of that loop would get no answers.
- **Cause.** The replica's poll was a call that no loop serves.
- **Fix.** The poll waits for a task on every loop. Only socket events now keep a loop on its processor, so that the poll does not.
- **Cost.** One task on each loop for each poll.
- **Test.** `TestWaitForLoopsDoesNotReturnWhileALoopHangs`. No test hangs a loop of a real process.
