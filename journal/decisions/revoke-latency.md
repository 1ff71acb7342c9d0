# Revoke latency

[racing-checks.md](racing-checks.md) later changed the release to one hop, and [lease-stall.md](lease-stall.md) shortened the leases and the leader timeout.
[early-commit.md](early-commit.md) removed the commit's round trip.

## Problem

A check is local because a write waits for every lease holder. The target is a revoke p99 of 200 ms from any site, and
1.5 s across a failure. Reaching the farthest replica and back takes 75 ms, and a revoke from site c takes 129. Which of
the difference can be had, and what do checks pay for it?

With the leader in site b, a write from c spends its time as follows (round trips a-b 30 ms, b-c 42, a-c 75):

| Step | ms |
|---|---|
| Forward to the leader | 21 |
| Commit by b1, b2 and a node of a | 30 |
| The commit reaches c, which applies it | 21 |
| c's progress reaches the grantors in b, which clear the index | 21 |
| Their cleared index reaches c. With c's own, that is a majority | 21 |
| The network's share | 114 |

## Method

Each variant ran by itself in the simulator, which has these delays plus up to 1 ms of jitter a message, disk tasks of up to
1 ms, and no CPU cost. The load was Poisson: 400 grants and revokes a second over the five replicas, 1,000 unary checks a
second of keys that no write touches (a fifth denials), a check of each written key 0 to 100 ms after the write began, and 50
reads of a grant a second. After 15 s of that came role changes, delayed traffic and two kills. The history checker found no
violation in any of the 42 runs.

Medians and rates are the median of three seeds. Every other figure is the worst of the three.

Commit 4c7e2eb holds the variants and the measuring test as patches:

    git worktree add ../variants 262e0f5 && cd ../variants
    for name in 1-parameters 2-acknowledge-by-leader 3-confirm-on-append 4-measuring-test; do
        git show 4c7e2eb:journal/variants/$name.patch | git apply
    done
    (cd tools && go tool buf generate)
    CONFIRM=keys go test ./internal/dev/sim -v -run RevokeLatency -first-seed 1

The other switches are `ACKNOWLEDGE=leader`, `LEADER_SITE=a`, `LEASE=200ms`, `LEASE=off` and `COOLDOWN=1ms`.

## Results

All in ms. The stalls are the slowest write after the kill of a follower and of the leader.

| Variant | Revoke p50 / p99 from a | from b | from c | Check p99, worst site | Read p50 | Holder stall | Leader stall |
|---|---|---|---|---|---|---|---|
| **As built** | 112 / 117 | 111 / 116 | 124 / 129 | 0.6 | 0.3 | 905 | 956 |
| Confirm on append, all checks wait | 80 / 85 | 80 / 84 | 93 / 97 | 33 | 30 | 869 | 902 |
| Confirm on append, filtered by key | 80 / 85 | 80 / 84 | 93 / 97 | 0.6 | 30 | 870 | 909 |
| The leader acknowledges | 142 / 147 | 112 / 117 | 154 / 159 | 0.6 | 0.3 | 916 | 940 |
| Leader in a | 113 / 118 | 115 / 120 | 157 / 163 | 0.6 | 0.3 | 940 | 882 |
| Leader in c | 157 / 162 | 127 / 131 | 126 / 131 | 0.6 | 0.3 | 926 | 1,150 |
| Cooldown 0 | 107 / 109 | 108 / 109 | 119 / 120 | 0.6 | 0.3 | 867 | 950 |
| Cooldown 1 ms | 108 / 110 | 108 / 110 | 120 / 121 | 0.6 | 0.3 | 870 | 904 |
| Cooldown 10 ms | 119 / 132 | 117 / 126 | 132 / 145 | 0.6 | 0.3 | 914 | 946 |
| Leases off | 67 / 71 | 66 / 70 | 80 / 83 | 48 | 34 | 82 | 872 |

A check of a key that is being written had a p99 of 72 to 78 ms in every variant with leases, and 62 ms without.

### Confirming an entry when it is appended

A holder normally reports an entry after it has learned of the commit and applied it. If it reports the entry on receipt,
its report overlaps the commit, and every write saves that 30 ms round. The holder has then promised to respect an entry whose
fate and effect it does not know. Making that safe took four rules:

1. A confirmation names an index and a term. A grantor counts it only if it has applied an entry of that term at that index, or
   at its own applied index if that is lower. Otherwise the holder may have confirmed an entry that another leader replaced.
2. A holder remembers what an entry may change until that index is applied, even if the entry is truncated, because a later
   leader can still commit it. After a restart it confirms nothing until it has applied the log that it found on its disk.
3. A check under a lease waits if a confirmed, unapplied entry may change its answer. A check by a quorum round need not.
4. Every other read under a lease waits for all such entries.

Without rules 3 and 4 (`CONFIRM=none`) the simulator found a wrong answer in 6 of 20 seeds, among them an allow after an
acknowledged revoke. Waiting for every unapplied entry is safe and useless: at 400 writes a second there always is one.

The filter by key uses two facts. A new grant can only change a denial of its own subject. A revocation can only change a
decision through the grant that it names or an ancestor of it. With this filter no unaffected check waited, also through an
election, and 3,000 fault seeds found no violation. It was not modeled in Spin.

I expected the filter to be the difficulty and the result to be a clear win. The filter was about 100 lines. What decided against it:

- **Writes that have no key.** What a role change, a certificate revocation, a suspension or an approval affects is known only
  when it is applied, so every check on every replica waits 30 ms for it. At one role change a second, 2.9 to 3.7% of
  checks waited, against none as built. The check p99 is then a network wait. Every user may request access, so any user
  could cause that. A filter for each operation would fix it, and would be a second copy of the state machine's rules, in which
  an omission is a wrong allow.
- **Reads.** Getting a grant went from 0.3 to 30 ms. Lists and explanations take the same path.
- **Work in each check**: a lookup of the named grant by ID and a walk of its ancestors whenever a revoke is in flight, which at this
  rate is always. The simulator cannot price that, and I did not measure it.

It buys a quarter of the second most important number, which is within its target already, and puts the most important one at risk.
Not adopted.

### Who acknowledges

The replica that took the write sees the release in the same progress messages as the leader does, and has the result from its
own state machine. Waiting for the leader's notice costs 30 ms from a and from c, and 8% more messages, although the variant's
notice skips the cooldown. It gains nothing. I had guessed one trip from the leader, 15 and 21 ms. It is more because the leader in b is also
late to see the release: its third grantor is in another site.

### The leader's site

Site b saves the worst site 33 to 34 ms. Each voter computes that cost from its round trips, and the leader hands over to a better-placed one.

### Lease duration

The duration does not affect a write while all holders are healthy: every variant was within 1 ms of the first row. It trades the
stall after a holder's death against checks that lose their lease. In a hiccup all traffic of c1 is held for that long, and then
delivered. The figure is the share of c1's checks in that second that waited for the network.

| Held / honored, ms | Holder stall, ms | Leader stall, ms | 100 ms hiccup | 200 ms | 300 ms | Checks that waited in the 2 s around a leader's death |
|---|---|---|---|---|---|---|
| 100 / 200 | 314 | 943 | 9% | 19% | 44% | 6% |
| 200 / 400 | 482 | 942 | 0 | 9% | 26% | 0 |
| 300 / 600 | 709 | 956 | 0 | 0 | 21% | 0 |
| **400 / 800** | 905 | 956 | 0 | 0 | 7% | 0 |
| 800 / 1,600 | 1,711 | 1,692 | 0 | 0 | 5% | 0 |

800 ms misses the 1.5 s target. Below 400 ms the worst stall is no shorter, because the election sets it, and one TCP retransmission
(at least 200 ms on Linux, plus the round trip) comes close to ending the lease.

I expected a longer lease to absorb the 300 ms hiccup, and it does not. That loss comes from the lag limit: a holder that is 300 ms
behind the log is refused, and returns its lease. With the limit at 1 s, no check waited at either 400 or 800 ms (two seeds each).
The limit stays, because it bounds how long a slow holder delays every write.

### The cooldown

After a replica sends an entry or a progress report, it waits 4 ms before the next. A write passes three such gates.

| Cooldown, ms | Revoke p99 from c, ms | Messages a second, all replicas | Log entries a second, each synced |
|---|---|---|---|
| 0 | 120 | 23,400 | 399 |
| 1 | 121 | 19,200 | 346 |
| **4** | 129 | 9,400 | 201 |
| 10 | 145 | 5,000 | 98 |

1 ms gains 7 ms and doubles the messages, whose system calls and wake-ups share two cores with the checks. The simulator does not
show that cost. 10 ms halves them again for 16 ms.

### Leases off

Revokes gain 45 ms and a dead follower stalls nothing, but every check takes a round trip to another site. That is the
`disable_leases` setting, for a deployment with few checks. [read-path.md](read-path.md) has it on real processes.

## Choice

The protocol stays as built: confirm when applied, acknowledge at the origin, lead from the best-placed site, 400 / 800 ms, and 4 ms.
The cooldown later became 8 ms, for the sake of checks ([check-latency.md](../measurements/check-latency.md)).
Its p99 from the worst site is 15 ms above the network's share of its steps.
