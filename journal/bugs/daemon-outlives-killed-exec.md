# A command's descendants outlive `SIGKILL` to both processes of `exec`

Found by an independent model tester of the clients. It is open.

- **Symptom.** If both are killed together, the command dies but its descendants run on without a session.
- **Cause.** Each process ends the tree when the other exits, and `Pdeathsig` reaches only the direct child.
- **Why it is open.** Only the kernel can act then. A trial with `unshare --user --map-current-user --pid --fork --kill-child` before the command did end its daemon. But a user namespace maps one account, so `sshd` and `sudo`
  could not switch to another, and the command sees other process IDs. Without it, a PID namespace needs a privilege.
  A signal to the process group through `F_SETOWN` would kill the caller's script, and miss a daemon. Under systemd, the unit's cgroup ends them.
- **Test.** `TestKnownIssueDaemonOutlivesBothKilledProcessesOfExec`
