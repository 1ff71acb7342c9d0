# macOS, Windows and the test server

The program did not compile for macOS or Windows, so nobody could request access from a laptop's terminal. An application's tests
needed `dev up`, which takes 2 s, 16 processes and 266 MiB, and runs only on Linux.

## Where Linux ends

| Option | Result |
|---|---|
| A fallback for every system call | About 60 files use one. A replica would compile where its leases and its disk mark do not work. Rejected. |
| A second program with only the client's commands | Two names and two command tables, and no test server. Rejected. |
| One program, in which the files of ten commands have the constraint `linux` | Chosen. The witness, the check process, the agent, the supervisor and the dev cluster are unchanged. |

Two imports tied the portable packages to the replica: one type in sessions, and two constants in the configuration. Both moved down.

The transports answer checks on event loops. Bypassing those elsewhere would have added a second path to each transport, so the loops got a second
poller, which runs each read and write on a goroutine. With `-tags portable_poller`, the tests of the loops and the transports pass on Linux except
for four: three about the order of work under a backlog, and one that counts allocations. A test server needs neither.

Compiling was not enough. Reading the code found that Windows cannot lock or sync a directory, delete an open file or find a time zone, and that only Linux can reopen standard output.
Running the program under Wine found two more bugs: a path without a drive letter counted as relative, and the walk up the cgroups never reached `/`.
Wine 8.0 lacks `bcryptprimitives.dll`, without which no Go program starts, so the test links a library that forwards its one function. Nothing has run on macOS or on real Windows.

## The test server

| Option | Result |
|---|---|
| A fake with maps | It would repeat every rule, and fall behind with each new one. Rejected. |
| Five protocol nodes in one process | An election and clock baselines precede the first answer, and the protocol refuses the steps of time that a test asks for. Not built. |
| The real transports, methods, `check.Checker` and state machine over `memorykv` | Chosen. One file replaces consensus and the clock. Deny rules worked in it without a change. |

Time from `exec` to the first answered check, on four cores that a compiler also used:

| Grants in the seed | Median of 20 | Slowest | Resident memory |
|---|---|---|---|
| 0 | 30 ms | 43 ms | 56 MiB |
| 100 | 34 ms | 40 ms | 56 MiB |
| 1,000 | 56 ms | 73 ms | 61 MiB |
| 100,000 (two runs) | 2.4 s | 2.5 s | 283 MiB |

A start is that cheap, so there is no call that resets the state. After a step of time, the host's operation IDs are refused as in production. The SDKs correct
them from the refusal's `cluster_time`, so the state machine needed no exception.
