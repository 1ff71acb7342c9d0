# Bounded work of writes, reads and snapshots

## The problem

In the second release one caller without a role could stall everyone's writes for seconds. The sequencer weighed a write by its bytes, while some small
writes walked every ended membership, every subgroup, or 4,096 actions. A query held its processor to its end, and one scan served all agents at the pace of the slowest.
[smaller-side](smaller-side.md) has the changes inside the check index, which removed the walks over ended memberships and subgroups.

## Method

    GOMAXPROCS=2 grantd bench --workload noisy --scenarios ... --check-rate 4000 --write-rate 100 --connections 60 --replica-cores 0

Each run had one 8-core machine for all five replicas and the load, so the rates are a tenth and a quarter of `polaris`, and a busy replica slows the other four.
Latencies are the other callers' p99 in ms, at the worst site, as the range over the runs. "Failed" means that over 1% did. No run had a wrong answer.

## Result

The second release ran twice with 300,000 grants, except for the last three rows, which had 3M (`many-agents` once). The new code ran three times with 3M grants,
and includes the new index, the pacer and the check process. The rows with an asterisk precede the last change of the weights.

| Scenario | Checks before | Checks after | Revokes before | Revokes after |
|---|---|---|---|---|
| `idle` | 1.5-2.5 | 2.8-3.5 | 126-129 | 124-129 |
| `denied-shapes` * | 73-83 | 3.4-7.2 | 229-238 | 145-176 |
| `denied-groups` * | 4.0-7.0 | 3.2-5.1 | 137-139 | 119-127 |
| `denied-graph`, its 64,000 delegations | 30-41 | 4.8-7.0 | 385-389 | 233-356 |
| `denied-graph` | Failed | 4.5-4.8 | 655-1,008 | 129-373 |
| `membership-churn` | 18-84 | 4.5-5.8 | 2,818 or failed | 217-332 |
| `graph-writes` | 17-46 | 3.4-3.7 | 5,177 or failed | 160-248 |
| `group-delegations` | 20-25 | 2.9-7.8 | 975-4,850 | 225-258 |
| `graph-searches` (once before) | 7.9 | 2.7-9.5 | 1,163 | 116-184 |
| `action-sets` | 20-27 | 2.9-10.8 | 1,851-4,850 | 154-209 |
| `audit-neighbors` * | 40-41 | 2.8-5.7 | 209-213 | 129-182 |
| `slow-agent` * | 1.4-3.2 | 2.5-6.6 | 127-131 | 119-143 |
| `many-agents` * | 164 | 2.8-6.8 | 283 | 174-299 |

| A third caller's read | Before | After |
|---|---|---|
| An explanation beside twelve audit searches, p50 / p99 | 803 / 999-1,008 ms | 4.7-6.7 / 31-46 ms; idle, 3.0-9.6 / 13-39 |
| The slowest snapshot of a small scope beside a slow agent | Over 67 s, the histogram's limit | 8.5-11.7 s |
| The same beside 200 agents | Over 67 s | 14-20 s |

Afterwards no other caller's check or write failed, no leader changed, and RSS grew by at most 193 MiB. The aims were a check p99 within 5 ms or twice the idle one, and revokes
within twice theirs. The worse runs of several rows miss them here.

## At the full rates

One later run had 3M grants, 40,000 checks/s and two cores for each replica, with 4% of steal in its worst phase. No other caller's check or write failed, and no lease or leadership was lost.

| Scenario | Check p99 | Revoke p99 | RSS at its start, MiB | Growth |
|---|---|---|---|---|
| `idle` | 1.9 | 291 | 985 | 27 |
| `denied-shapes-setup` | 2.1 | 166 | 994 | 24 |
| `denied-shapes` | 2.7 | 127 | 1,017 | 43 |
| `denied-groups` | 2.4 | 170 | 1,039 | 41 |
| `denied-graph-setup` | 3.4 | 344 | 1,059 | 92 |
| `denied-graph` | 2.1 | 154 | 1,103 | 69 |
| `membership-churn` | 2.4 | 414 | 1,081 | 227 |
| `graph-writes` | 1.6 | 516 | 1,191 | 47 |
| `group-delegations` | 1.8 | 270 | 1,231 | 41 |
| `graph-searches` | 1.9 | 225 | 1,226 | 26 |
| `action-sets` | 1.4 | 242 | 1,225 | 40 |
| `audit-neighbors` | 2.0 | 141 | 1,224 | 44 |
| `slow-agent` | 1.5 | 124 | 1,221 | 20 |
| `many-agents` | 1.8 | 131 | 1,223 | 4 |

- **Checks meet their aim.** An earlier run had 9.9 ms in `group-delegations` and 7.4 in `action-sets`, with 39% of steal.
- **Revokes miss theirs in five rows.** The `idle` row came straight after the load; `polaris` has 117 ms. Beside a batch, [reports take one more hop](bulk-pacing.md#leases-and-racing-checks-in-a-load), about 50 ms,
  and the pacer aims at a queue of 50 ms, which leaves almost no margin. With an aim of 20 ms, `denied-graph` did not end within 150 s. I did not explain the rest of the three worst rows.
- **RSS grew by under 256 MiB in each row, but had not returned** when the run ended. The rows store their data, and follow each other without a pause, so the run does not separate stored data from garbage.

## Counting steps

The state machine reads no clock. It wraps its store and the index's graph searches in a counter instead, so a new write or query is counted without knowing it.
In one run on the in-memory store of a busy machine, a step took 60 to 380 ns across eight kinds of write, from a grant of 65 steps to a search of 25,000. The counts depend on caches,
so they only schedule. Index searches of under 256 steps count as none: they vary with the hash seed, and a simulation must replay exactly.

Reading every kind of write for work that the counter would miss found these:

| Write | Was | Now |
|---|---|---|
| A delegation, or a request that names its actions | Decoded, joined and sorted all sets of its source | A binary search in sets that are decoded once per transaction: about 150 steps in a batch |
| A request for all actions of an entitlement | Compared 4,096 actions with 4,096 | Binary searches |
| An update of an entitlement, or of an action set | Compared 256 names with 256, several times | Binary searches |
| Any change of a role, a suspension or a certificate | Copied all roles and every certificate ever revoked | Copies one of 256 shards |
| A retry of `RevokeSubject` for the caller itself | Counted up to 10,000 grants outside admission | Is charged 20 ms beforehand |

All of them give the same outcomes as before, down to the truncated list of actions in a refusal, so nothing waits for a cluster format and no limit was added.

## Weighing writes

| Option | Verdict |
|---|---|
| A budget of steps for each entry, beyond which apply refuses | The steps are not equal on all replicas, and it would refuse revocations. |
| A limit on the groups above a group | Enforcing it visits the subgroups, and an organization may well put all staff into 2,000 applications. |
| Only the pacer's measured delay | It reacts after a whole window is in the log. |
| Only the steps of the caller's earlier writes | The same, for a caller that sends cheap writes first. |
| The number of groups that the member reaches | It would slow every delegation in that organization, also those with short paths. |
| **The higher of the earlier writes' steps and a trial of the search, abandoned after 4,096 steps** | Chosen. A trial took under 1 µs for usual writes, and 0.3 ms for the most expensive. |

What the weights gain by themselves, with the new index and the pacer on both sides, at 300,000 grants in five runs each:

| Revoke p99 | Without | With | The noisy caller's time, s |
|---|---|---|---|
| `group-delegations` | 291-422 | 160-225 | From 0.8-1.6 to 0.7-2.2 |
| `graph-searches` | 223-475 | 130-223 | From 0.7 to 18-22 |
| `membership-churn` | 205-270 | 236-303 | Unchanged; every write had the weight 1 |

The last column shows that a step of the index is cheaper than one of the store, so searches are overcharged. That costs only their caller. Two first attempts were wrong:

- **Every delegation paid for its own search.** The index caches a path within an entry, so fewer writes in an entry made each dearer, which left fewer still.
  `group-delegations` had not ended after two minutes. Repeats now have a history of their own, and an expensive first write does not end their turn.
- **Up to 300 steps counted as one write.** The 64,000 wildcard delegations that set up `denied-graph` took 40-100 µs each at 190-260 steps, and at 3M grants revokes beside them took 850-1,110 ms.
  The allowance is now 100 steps, and a pattern's segments are counted.

The trial sees only applied writes. A batch that first joins a group with thousands of ancestors, and then searches from it, still gets one window at a low weight. That case was not measured.

## Slicing queries

A query yields after 10,000 steps. With plain round robin, each slice of a cheap query would wait for a slice of every search, and a segment of the archive is one long slice.
Dividing a segment would make each waiting search hold 8 MiB. Expensive queries therefore get all processors but one, and the caller with the least recent time goes first.
Above 20 ms callers count as equal and complete one request at a time, because equal shares would make all of them time out together.

By itself, in one run each, this took an explanation beside twelve searches from a p99 of 1,008 ms to 52, where the idle value was 18. The searches paid for it: 73 completed in 10 s instead of 128.

## Snapshots

| Option | Verdict |
|---|---|
| A scan for each agent | 200 agents would scan 3M grants 200 times. |
| Buffering for the slow agent | It takes the memory of a whole snapshot. |
| Disconnecting it | An agent on a slow link would never start. |
| **A scan that has waited 250 ms admits the next; an agent that keeps another idle half of the time starts again in a slower scan** | Chosen |

By itself, in one run each, a small scope beside a slow agent took 6 s instead of over 67, and beside 200 agents 12 s instead of over 67. Every scope still takes a scan of all grants.

## First pages of lookups

`go test ./internal/state -run '^$' -bench GroupLookups -benchtime 3000000x` has 20,000 groups that hold half of the grants. In its profile, 73% of a page was seeks in the store,
and 27% only found the expiry buckets. The summary now lists those. These are p50 / p99 in ms, of 100 pages in one run each:

| First page | Before | After | After, straight after the load |
|---|---|---|---|
| Subjects of a group at the top of a tree | 3.9 / 7.1 | 1.6 / 3.9 | 5.4 / 11.7 |
| Subjects of a resource | 4.7 / 6.1 | 1.6 / 2.7 | 7.2 / 11.7 |
| Resources of a subject in 10 groups | 2.8 / 4.3 | 2.4 / 3.3 | 1.8 / 3.7 |
| Resources of a subject in 1,000 groups | 6.5 / 10.8 | 5.0 / 7.8 | 6.8 / 20.0 |

The first two columns were taken 40 s after the load. While compactions are still behind, the p99 misses the target of 10 ms. Before this change, the large cases took 15-17 ms
through gRPC on the shared 8-core machine. With `teams` at 3M grants and 22% of steal, their medians there are now 12 and 14 ms, and those of the usual cases 3 to 5 ms.

## A window that cheap writes have grown

The limit on unreleased bulk writes became twice the pacer's window, up to 100,000, for long round trips. A caller's first writes of a kind weigh 16 however cheap they are, so 2,000 of them grow the window.
A search that the estimator abandons weighs 248 however long it is. A batch of such searches directly after the cheap one delayed a revoke by 4.8 to 6.7 s (four runs), against 1.8 and 3.8 s with the constant limit of 6,000.
All runs had five nodes on four cores of an overloaded machine. The constant limit now applies again while a write of at least that weight is unreleased. With that, one run took 1.3 s.
