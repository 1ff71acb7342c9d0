# The time model

## Problem

A grant must stop allowing at its expiry on every replica, although two of five time sources may
sign any time, a restored node may come back hours in the past, and a host clock may step, drift
or stop. Failures of this kind are on record: etcd leases outlived their TTL when the wall clock
moved back (etcd-io/etcd 12291), and a waiter was told that it held a lock whose lease had ended
during the wait (etcd-io/etcd 11456). Each log entry also raises a time floor that never comes
down, so a single wrong lower bound would expire grants permanently.

These reports and the following systems are known from summaries, not from the originals. TrueTime
and ClockBound report an interval and widen it by a drift bound, but trust their source. Roughtime
binds a signed time to a nonce, which proves freshness and not truth. TigerBeetle makes peers agree
before the primary uses a timestamp. grantd combines the three ideas.

All timings are from a shared 32-core AMD EPYC virtual machine under other load, three runs each.
Interval widths and failure counts come from the seeded cluster in `internal/protocol/clock`'s tests:
witnesses with 2 ms intervals, and one-way delays drawn uniformly from 5 to 40 ms.

## Which interval

| Option | Result |
|---|---|
| The host's wall clock, or the local witness alone | Rejected by reasoning: one fault allows after expiry, or ruins the floor. |
| Marzullo's narrowest intersection | Rejected by reasoning: two falsetickers that overlap the edge of an honest interval select that edge. |
| Second-highest lower and second-lowest upper bound | Median width 27 ms, but 21 of 40 seeds with two falsetickers fail. |
| **Third-highest and third-lowest, in a hull with the local interval** | Median 42 ms, maximum 82 ms. All 40 seeds pass. |

The width is mostly the round trip, because a remote age is known only to within it. Evidence
that is forwarded twice keeps the larger of its two ages, so that it never gains lifetime. That
rule costs 10 ms of median width (32 ms without it) with this much jitter. We kept it because it
lets one age serve both the lifetime and the upper bound.

## Which evidence an estimate counts

A hypervisor can stop both local timebases. Afterwards old evidence looks fresh, and three old
observations outvote two new ones. A check that takes a quorum round therefore needs an interval
from evidence that was requested after the check arrived.

| Option | Median width | Rounds behind the latest, mean | Result |
|---|---|---|---|
| All live evidence | 40 ms | 1.23 | A dead voter pins the estimate's round for a second, and quorum checks wait that long. |
| All evidence, labelled with its newest round | | 0.56 | After a freeze, an interval of a new round excludes true time. |
| **The newest rounds that are at most 50 ms wider** | 42 ms | 0.79 | Chosen. |

Adding an observation never widens the quorum interval. The candidates are thus nested, and the
one with all evidence is the best, which needs no search. `GetEstimate` takes 412-424 ns and one
allocation. `GetInterval`, which runs per check, takes 13-16 ns and none.

An estimate dies with its oldest observation. When a witness falls silent, its replica keeps
forwarding the last observation in new rounds, so honest nodes refuse between that observation's
death and their next update. This fails 5 of 40 seeds. An estimate now leaves out evidence older
than 750 ms whenever the rest suffices.

## Delayed replies

A reply's upper bound includes its whole round trip, and each reply replaced the previous one. With a site down every remaining voter counts, so after a stall of 250 ms valid grants were
uncertain up to 215 ms before their expiry. Each source now also retains an earlier sample that is more precise, until it is 750 ms old.

| Option | Result |
|---|---|
| Count the retained sample in the one estimate | Rejected by reasoning: quorum checks would wait for its round, and a stream's anchor would have to be as old. |
| Drop the round trip from the bound of a new reply | Rejected by reasoning: a freeze during the reply's transit looks like that delay. |
| **A second upper bound, which only checks under a lease use** | Chosen. In `TestNetworkStallMakesNoValidGrantUncertain` the bound stays within 100 ms of true time, on a round trip of 75 ms. |

Evidence from before a freeze looks more precise than it is. A stream therefore keeps three earlier anchors, and uses the second bound only if one of them precedes that evidence.
Quorum checks, reads, writes and subleases still get the wide interval, and so does every check once a delay has lasted for about half a second.

A `may-freeze` replica without confirmers has no lease to use, so its rounds had a bound up to 290 ms ahead after the same stall. No system can narrow the bound of the *present* time there,
because a delayed request looks like an earlier freeze with a delayed reply. But an interval must contain only some true time during the call, as that of a confirmation does.

| Option | Result |
|---|---|
| Take another round whenever the interval is wide | Rejected by reasoning: it adds 75 ms to checks that are nearly late, whose answer it would not change. |
| The higher of the retained bound, and the round's bound less the time since the check arrived | The first holds without a freeze, and the second always. Checks that arrived after the stall were still 202 ms ahead: a repeated observation keeps the age that the delayed reply gave it. |
| **The same, with each observation's age as its latest reply gives it** | Chosen. The test's limit of 100 ms now holds for every proof. The inherited age still ends the evidence's life, and still counts for every other bound. |

A first guess was that no scenario fails without the second term. An independent sweep of freezes under stalled links refuted it: one seed then had an interval 323 ms before its call. That seed is now a test with a mutant.

## Rejecting a witness, and readmitting it

With at most two falsetickers no continuity test is needed. Without one, however, a one-hour step of all
five witnesses, as a bad upstream server would cause, moves the floor an hour ahead for good.

The first plan compared each observation with the witness's previous one, and readmitted the
witness once it agreed with that again or with two other nodes. It can lock out an honest witness.
Let two witnesses lie from their first observation while two nodes are down. Once repaired, they
disagree with their own past and find only one other node, so the cluster stays unavailable with
just two faults. `TestFalsetickersFromTheStartRecoverWithOnlyThreeVoters` shows it.

The reference is now the last valid decision interval, advanced by the elapsed time. It contains
true time, so it never excludes an honest witness. Confirmation by two other voters remains for a
reference that an unnoticed freeze left behind.

The price: if all witnesses step together and the step is right (a leap second that is not
smeared, or a freeze of every machine), the cluster refuses until the 500 ppm widening covers the
step, about 2,000 s per second, or until the replicas restart. A refusal can be undone and a wrong
floor cannot, so we accepted that. [clock-steps.md](clock-steps.md) has the design that replaced this one.

Two more rules:

- A frozen witness passes the continuity test, because its stopped counter makes the smallest
  elapsed time zero. Observations whose counter does not increase are rejected as stale.
- A poll that waits in a queue can be older than the floor that it is compared with. An exact
  comparison on receipt reports an honest witness as rolled back. Receipt now allows a whole
  lifetime, and each estimate makes the exact comparison.

Apply does not compare boot IDs or sequences between entries. A new leader can hold older
evidence than its predecessor, and its honest entries would be rejected.

## Reading the timebases

Go's monotonic clock is `CLOCK_MONOTONIC`, which stops during a suspend, and Go reads
`CLOCK_BOOTTIME` only by a system call. A check batch reads the clocks twice.

| Option | Time per read |
|---|---|
| `clock_gettime(CLOCK_BOOTTIME)` | 360-363 ns |
| **`CLOCK_MONOTONIC` plus a cached suspend time** | 67-79 ns |
| The same with the witness counter (`ReadClocks`) | 76-81 ns |

A cache that a timer refreshes would be wrong just after a resume, which is when it matters. A
suspend changes the difference between the wall clock and `CLOCK_MONOTONIC`, and `time.Now` returns
both, so a change above 200 µs triggers the system call. Only a wall clock step that cancels the
suspend to within that tolerance hides it, and then for at most 10 ms. The tests simulate the
suspend; no machine was suspended.

A counter that the witness increments would have the resolution of its wake-ups, and would stall
under CPU load. The page holds a base and a rate instead, like a paravirtual clock. A plain seqlock
would make checks spin forever if the witness were stopped in mid-write, so the page has two slots
and a generation number. The disk mark uses the same scheme to survive a kill.

`flock` on the descriptor that the witness passes would exclude nobody, because every recipient
shares one open file description. A POSIX record lock is lost when the process closes any
descriptor of the file. The client reopens the page through `/proc/self/fd` and locks that.

## The caller's timebase

Keeping a stamp for every lease round costs memory and work per stream and round. A stream keeps
two anchors instead: one that precedes the round in use, and one that waits for the next round.
An anchor that was delayed in transit shows its delay as unobserved time, so at first the better of the
two survived. In 100 seeds with freezes of up to an hour, the lease's age plus the unobserved time
was never below its true age. Two rounds after a freeze, the unobserved time was back within 40 ms,
twice the largest delay in that test.

That was wrong. A caller whose clock stops for 5 s makes every later anchor look 5 s worse, so the old one stayed for good, and hid
any freeze of up to 5 s. The test had only correct callers. The newest usable anchor now always wins. That is not enough:

| Case | Rule |
|---|---|
| The caller's clock stops on an idle stream, so the newest anchor is old | A lease is used only if the grantors would still honor it had the caller's clock run during the freeze alone. The 400 ms between a held and an honored lease pay for the anchor's age. The SDK's heartbeat went from 2 s to 250 ms for a minute after a check, so that sparse callers stay local. |
| The stamps are constant or slow | A caller at under half the local rate is no timebase. |

Reads had the same gap as early checks: they waited for a confirmed round, but took the interval from older evidence. The scenario
passed on the old code twice before it failed, because the floor in a new entry also reveals the freeze.

## A missing timebase

The counter used to stop with the witness. With a host clock at 5% of the real rate, a paused replica then allowed a revoked grant. With
fast host clocks, grantors released a revoke after 127 ms while an isolated holder still used its lease.

| Option | Verdict |
|---|---|
| Give each run of the counter an epoch, and leave elapsed time unbounded across epochs | Rejected by reasoning: every witness restart would refuse checks, the continuity test would lose its reference, and revokes need granted leases to end without any witness. |
| **Continue the counter on `CLOCK_MONOTONIC`** | Chosen. The page is a formula over that clock, so the witness's process never added anything to it. |

The two timebases therefore share the machine's oscillator, with or without a witness. They differ in suspend and in injected faults,
and a hypervisor stops both, which is what `may-freeze` is for. Two rules cover a second fault. A grantor with one dead timebase also counts
timer ticks. A replica whose timebases disagree acts as under `may-freeze`, so a slow host clock followed by a frozen witness is safe.

`host_clock` keeps having no default in `init`. `dev up` keeps `continuous`: its nodes share one machine, so nothing is revoked while that is
frozen, and its fault commands break the host clock only while the replica runs and can see it.

Random faults at first caught neither this bug nor the old anchor in 200 seeds, because a resumed replica handled its backlog, and a new
floor, before any check. The faults now isolate the replica and check it first. Of 500 seeds, 15 then fail with a counter that
stops, and 11 find a wrong answer with the old anchor.

## The kernel source under chrony

Measured on virtual machines, with `deploy/chrony.conf`.

| Event | Effect |
|---|---|
| A time server 3 ms away | The kernel's bound is 2 to 5 ms. At 42 ms it is 24 ms. |
| A node boots | Its witness signs about 3 s after chrony starts. |
| A node's clock is stepped by hours | Its witness signs nothing until chrony has stepped it back, within 20 s. Clients fail over. |
| All time servers are lost | Intervals widen by 1 ms each second. After 7 minutes checks and grants are refused; revokes need no clock. Nodes are ready 20 s after a server returns. |
