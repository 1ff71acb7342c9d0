# `grantd exec` killed the filter of its own output

Found by an independent model tester of the clients.

- **Symptom.** `grantd exec ... > >(gzip > file)` left a truncated file, and exited with 0.
- **Cause.** The parent process killed all its descendants after the supervisor's exit, also those that the shell had started before `execve`.
- **Fix.** The supervisor tells the parent when it starts the command and when its tree is empty. The parent kills only if the supervisor died in between, and spares the subtrees that existed at its own start.
- **Remains.** If the supervisor is killed, a process that an inherited one has started and orphaned meanwhile cannot be told from the command's, and is killed.
- **Test.** `TestInheritedProcessesOutliveTheCommand`
