# Subleases: linearizable answers on the caller's machine

On separate machines a check costs its packets: a server that does nothing has a p99 of 4 to 13 ms at 40,000 checks/s. A policy
sidecar avoids the network, but answers from stale data. The goal was a copy of the grants beside the caller that is never stale,
and that cannot delay a write, because among 1,000 machines one is always dead or paused.

## Options

| Option | Why not |
|---|---|
| A check replica on every machine | It needs a disk and the whole log, and every write waits for the leases of each one that dies. |
| A cache with a short lifetime | A revoke is acknowledged while copies still allow. |
| Confirmed subleases: agents confirm each change, and the parent reports the minimum. A silent agent is waited for until its 150 ms sublease ends. | Measured below |
| Timed subleases: the parent promises every 15 ms to report nothing newer for 35 ms, and waits only for its own clock. | Chosen |

The simulator compared the last two, with ten agents and 200 writes/s (`TestDeadAgentsAddNothingToAWrite`, one seed). The commit
"Try subleases that agents confirm, in the simulator" has the variant. It sends changes every 2 ms, so it says nothing about packets.

| Write latency in ms, p50 / p99 | Timed | Confirmed |
|---|---|---|
| No agents | 111 / 123 | 111 / 123 |
| Healthy agents | 146 / 158 | 113 / 126 |
| One agent stops each second | 146 / 158 | 115 / 258 |

Confirmation is nearly free while all agents are healthy, and would suit a handful of them. But a stall delays all writes of the next
150 ms, so one every 15 s reaches the p99. Among 1,000 agents that is one for each agent in four hours. The timed variant has one price,
whatever the agents do, and whoever runs an agent cannot slow the cluster's revokes any further.

## What became simpler than planned

- **No caller timebase.** A parent under `may-freeze` was to estimate its unobserved time from the agents' stamps. It need not, if the
  agent counts from an anchor that the parent received before its lease round, and the parent adds only the time that it saw pass. A freeze
  then shortens the sublease. One rule serves both settings, and `MUTANT_ANCHOR_AFTER_ROUND` shows that it is needed.
- **No clock estimate at the agent.** It was to advance the parent's interval and evidence age. The parent now sends an interval that holds until the
  sublease ends. That is 35 ms wider, and a check reads the clocks once. At most 18 of 200,000 checks were forwarded as `validity_uncertain`.
- **No access policy at the agent.** The parent authorizes each update. Removing a role is a write, so it is released after the last sublease.
- **No special case for transfers.** A stream is only a cursor into the parent's recent changes. After an image the cursor is unknown, and a snapshot follows.
- **One encoding.** A replica writes to its own index through the feed's messages. Groups, action sets and renewal came later, and could not bypass the feed.

## What went wrong

- The first Spin model verified everything, all ten mutants too: its agent never sent an anchor. With that fixed, the largest search has 25M states.
  The cases in `spec/run` have up to 1.2M.
- Two mutants first survived their simulator scenarios. The delay between sites hid a parent that reports too early, and stale evidence hid a sublease
  that outlasts the lease. They needed a parent that applies last, and one whose evidence is fresh.
- A promise runs on the slower timebase, so a host clock at a ten-thousandth of the rate would block writes for minutes. While the timebases
  disagree, the parent promises nothing new, and ends its promises by the witnesses' time.
- Timed reports and subleases each passed their tests. Together, a report that was due but held back asked for a timer in the past, and the node
  flushed in a busy loop. The simulator found it by never advancing its clock.

200 seeds with agents pass with and without the workload of groups, with 290,000 and 450,000 local answers.

## Results

Eight 8-core virtual machines, whose traffic passes through tunnels; 40,000 checks/s and 400 writes/s; 30,000 new grants for each run of
10 to 12 s. Runs with more than one figure alternated with the no-op server. Every answer was verified, and no check failed.

| Check p99 in ms | Site a, 16,000/s | Site b, 16,000/s | Site c, 8,000/s |
|---|---|---|---|
| Remote no-op server, SDK | 5.4, 6.8 | 8.6, 9.7 | 4.5, 4.9 |
| In-process | 0.18, 0.16 | 0.91, 0.78 | 0.16, 0.17 |
| Remote no-op server, unary gRPC | 11.0, 8.3, 13.3 | 13.4, 11.4, 10.6 | 5.2, 4.4, 4.5 |
| One agent, unary gRPC | 12.5, 7.9, 3.8 | 18.9, 15.9, 9.3 | 4.2, 1.0, 1.0 |
| Four agents, unary gRPC | 10.8 | 12.5 | 1.6 |
| One agent, JSON | 1.9 | 2.7 | 0.56 |

Agents answered 99.76 to 99.92% of all checks locally, racing ones included. Revoke p99 was 147 to 203 ms.

The target was a tenth of the no-op server's p99. In-process meets it. An agent does not: the guess that the network was the only limit was
wrong. Its median is a quarter or so of the no-op server's, but a unary call costs it 110 to 160 µs of CPU, beside the generator, and
the tail at 16,000/s is no better. More agents did not help, and the cause of that tail was not isolated. The hypervisor took 10 to 12% of site b's CPU time.

`BenchmarkLocalCheck` validates and decides uniformly random queries of 3M grants: 1.1 to 1.5 µs each in three runs, with a p99 of 2.2 to 2.6 µs and no allocation, on
a machine with three times as many runnable threads as cores. That is 0.7 to 0.9M checks/s, against a target of 1M. The index lookup is 72% of it. `localcheck` also allocates the grant's ID.
