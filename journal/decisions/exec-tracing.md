# The kernel ends the command of `exec` only on request

## Problem

Each of the two processes of `exec` ends the command when the other is killed. If both were killed at once, descendants ran on without a session. Only the kernel can act then.

| Option | Verdict |
|---|---|
| A third process | Moves the problem to three kills |
| A cgroup | Does not end with its creator. A systemd unit does, but `pam_systemd` moves a login out of it. |
| A PID namespace | Rejected on paper. It hides the host's processes from an SSH login, and needs privileges that containers lack. The PostgreSQL recipe of 0.4.0 would no longer see its backend, and would take that for the backend's exit, so it would fail open. |
| **`ptrace` with `PTRACE_O_EXITKILL`** | Chosen for version 0.5.0, and now the flag `--trace`. It needs no privilege, and keeps process IDs and `/proc`. |

A process has only one tracer, and gains no privileges under an unprivileged one, so debuggers and `sudo` fail under it.
Package `os/exec` offers only `PTRACE_TRACEME`, under which job control cannot work. The supervisor therefore detaches the stopped command and seizes it.

Each fork and each signal now passes through the supervisor. 1,000 runs of `/bin/true` under `exec` took 2.4, 3.1 and 1.7 s with tracing, and 2.2, 1.1 and 1.4 s without,
alternately on four busy cores. Other system calls are not traced.

## Unrelated orphans

After `job & exec grantd exec ...`, the first process was a subreaper for that job too, and killed its later orphans if the supervisor was killed. A list of inherited
process IDs cannot name them. A process that has children now starts one more copy of itself and only passes signals to it, which also removed that list.

## Tracing is no longer the default

The kernel discards an ignored signal only for a task without a tracer. Under tracing, `SIGCHLD` or `SIGWINCH` therefore shortens a blocking write before the tracer can do anything,
and `python3 -u` lost output and exited with 0. That takes plain use, while killing both processes at once takes `SIGKILL` for each within milliseconds. These further options were considered on paper:

| Option | Verdict |
|---|---|
| A pipe with `O_ASYNC` and `F_SETSIG`, whose closing sends `SIGKILL` | Reaches one process group. The command shares its group with the caller's job, and a daemon leaves it. |
| A seccomp filter whose listener is the supervisor | Needs `no_new_privs`, which breaks `sudo`, and makes calls fail instead of ending a process |
| A systemd scope that is bound to the supervisor | Containers have no systemd, and `pam_systemd` moves a login out of it |

None has neither fault, so plain use wins. Without `--trace`, killing both processes spares the descendants. An expected-failure test records that.
