# A descendant that kept forking survived its session

Found by an independent model tester of the clients, and one of the connectors.

- **Symptom.** A process that forked and let its parent exit every 0.5 ms worked on for seconds after a revoke, under `exec` and the SSH recipe.
- **Cause.** Each round listed all of `/proc` before it signaled, and by then the process had another ID.
- **Fix.** Each such exit wakes the supervisor, which is the subreaper. It then tries the latest process IDs, newest first, and kills each descendant at once. In a session that has only descendants, it kills the whole process group, which is atomic with `fork`.
- **Rejected.** `cgroup.kill` and a PID namespace need privileges that `exec` lacks. The command's own process group is shared with the caller's pipeline. `/proc/PID/task/TID/children` is missing from some kernels. A first version killed a child before its parent, so a shell ran its next command.
- **Cost.** More system calls while a session ends.
- **Test.** `TestForkingDescendantEndsWithTheContext`
