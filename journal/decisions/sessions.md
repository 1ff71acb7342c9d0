# Sessions

This is the design of 0.4.0. [Sessions are now evaluated in the replica](sessions-in-the-replica.md), and [`exec` traces its command](exec-tracing.md).

## Problem

A streaming response, an SSH login and a database connection were checked once, and outlived their grant. The watch's own advice was to check every
open connection after any change with `cascades`, which at 400 writes/s is polling under another name.

All figures are from a dev cluster on a 32-core machine with a load average of 60 to 115, so processor times vary by about a third. Counts of checks do not.
The load is `BenchmarkOpenSessions`: 200 delegable grants a second, nine in ten revoked by ID and one with its subject.

## Where a session lives

| Option | Verdict |
|---|---|
| Poll | 10,000 sessions need over 10,000 checks/s for a bound of 1 s. Kept only as the fallback while the watch is silent, behind or refused. |
| Register sessions at a replica, which decides them again | Exact, but it is state to rebuild within the second at each failover, and a new protocol that the first release lacks. Not built. |
| Follow the watch in the client, and check again what a change can end | Chosen. Only a check ends a session, so the filter may err toward "can end". The cursor is the only state. |

## Which changes matter

A revoked grant can end only queries that its pattern covers, because a delegation never widens. An entitlement has no such bound, because it can have been
narrowed since its grants were made. Its revocation, like a group's deletion or a change of nesting, checks every session once.

The hard case is another subject's revocation or removal from a group: it names no resource, and that subject may have delegated.

| Rule for those changes | Checks/s for 10,000 sessions |
|---|---|
| Check every session, at most every 250 ms | 51,000 |
| After the first, ask `Explain` whether the grant has a parent | 0, but no gain for delegated grants |
| Also collect the delegators | 0 for delegated grants too |

The first figure exceeds the bound of 40,000, probably because the count covers more than the nominal 5 s. The first guess was that a checker cannot learn the delegators, since `Explain`
hides ancestors from it. But a grant names its issuer and its parent, and the parent is a candidate for the issuer's own query, which a checker may explain. No call shows more than before.

## One second with a frozen replica

A watch had a heartbeat every 500 ms and a silence timeout of 4 s. A second watch on another replica would double the cost, so the heartbeat became 200 ms and a
session's timeout 400 ms. With the only replica of the site frozen, connections end 458 to 579 ms after the revoke is sent, of which 327 to 369 ms are the revoke.

A response alone proves too little: a watch with a backlog keeps answering. A response confirms sessions only if its time floor is under 500 ms old. The same
comparison detects a cluster without a clock and, in the other direction, a client whose machine was suspended.

## Expiry

A check names the oldest allowing grant, not the one that lasts longest, so a session would have ended 250 ms before a takeover. It asks `Explain` in its
last 8 s. A later check names the old grant again, and the session cannot assume that the other still exists, so the deadline falls back until `Explain` confirms it.

**Wrong guess: `Explain` shows how long an access lasts.** It had the first valid path to each group and the 20 newest grants. With memberships of 4 s and 1 h, a session
ended after 4 s and `BatchCheck` denied the member. It now has the path that ends last, and lists the allowing grants by their ends.

**Wrong guess: a running session has time to ask.** A request that started in a grant's last milliseconds had half of them to find the next grant.

| Option for such a request | Verdict |
|---|---|
| Let it run until `Explain` answers | Rejected on paper: without a next grant it would outlive the expiry. |
| Make every check name the grant that ends last | Rejected on paper: it adds searches to the check path during an expiry storm, and older replicas would not. |
| **Ask before it starts, in the last 750 ms only** | None of 8,426 requests aborted in five takeovers. It costs those requests one read, shared by query. |

For the same reason a later check that names the old grant now leaves `Explain` 500 ms, instead of half of that grant's remainder.

## A mass revoke

The monitor compared each change with each session under its one lock. 50,000 revokes and 100,000 sessions are 5 billion comparisons, during which no
check could confirm a session, so valid ones reached the end of their grace period. Sessions are now indexed by subject, delegator, action and each segment of
the resource. A pattern selects by its rarest literal segment; a trie of prefixes was rejected on paper, because `logs/*/web7` would select all of `logs`.
A revoke of another subject's delegable grant now counts like that subject's revocation, so a session that knows its delegators ignores it.

With those numbers on one client and 16 otherwise idle cores, no valid session ended in one run. The 31 sessions that were revoked meanwhile ended within 44 ms of the acknowledgement.

## Short requests

Joining the monitor takes a lock that a scan of 10,000 sessions holds, and needs a second check, because the watch may have passed a revoke. A session therefore starts
as a context and a timer, and joins after 200 ms. That costs about 2 µs and 6 allocations.

## A request's context is not the session's parent

The HTTP middleware first derived the session from the request's context. `net/http` cancels that context when an HTTP/1 client closes its sending side, but
still delivers the response. A user could thus end the monitoring: a handler that ignored its context sent 4 MB in the 5 s after a revoke, until the test stopped.
Aborting on any cancellation would break such clients and the error page of an outer timeout. The session now lasts until the handler returns, and the
handler's context ends with either. The added contexts are not in the cost above.

## Many clients

Each `exec` is a client, so a watch can now select the changes of one query. With 1,000 clients and 400 writes/s, two alternating runs each:

| Watch | Cores of the clients | Cores of the replicas |
|---|---|---|
| All changes | 5.5, 4.1 | 4.8, 3.7 |
| One query | 3.7, 3.4 | 4.8, 4.4 |

The expected gain at the replicas did not show on this machine. The filter stays because it spares each client all unrelated events. A client costs the
replicas 1 to 2 ms of processor time a second without any check, so 10,000 `exec` processes would need check replicas.

## A command that cannot outlive `exec`

| Option | Verdict |
|---|---|
| Kill a process group | Misses `setsid` and every job of an interactive shell |
| `PR_SET_PDEATHSIG` | Reaches only the direct child. Kept as a last resort. |
| A PID namespace or a cgroup | Needs privileges or a user namespace, which breaks `sudo`. A cgroup does not end with its creator. |
| Two subreapers that watch each other | Chosen. The second has its own process group and holds the session, so Ctrl-Z and a kill of the job do not stop enforcement. |

The first version lost a Ctrl-C that was typed before the command started, and let a long `--kill-delay` run past the expiry.

Finding the descendants parsed all of `/proc/ID/stat` for every process of the host. The kernel's `children` files would avoid the scan, but the test machine's kernel
lacks them. The scan now reads one field, and one process of each unrelated session. This is the processor time from a revoke to the exit of 80 `exec` sessions,
among 640 processes, in three alternating runs at a load average near 90:

| The 80 commands run in | Before, s | After, s |
|---|---|---|
| One terminal session | 4.7, 5.3, 5.4 | 2.0, 2.5, 2.1 |
| A session each | 5.7, 5.7, 6.1 | 1.9, 1.9, 2.4 |

One scan of 380 processes takes 1.1 ms, so the scan is no longer most of it. The rest includes the exits of 240 processes, and was not profiled.

## Recipes

`ForceCommand` never runs for `ssh -N`, and a hook that kills `sshd` leaves daemons behind. `sshd -i` under a supervisor covers both; [ssh-recipe](ssh-recipe.md) has
the ways to tell it the subject. For PostgreSQL, closing a relay's socket does not stop a running query, and wrapping `psql` binds only engineers who choose to
use the wrapper. `pam_exec` runs as a child of the backend, so it knows which process to terminate.
