# Judging every answer

## Problem

A 20-minute `polaris` run has 48M checks and 3.5M writes, and one wrong answer voids it. The judge
must catch wrong refusals as surely as wrong allows, must not share the server's decision code, and
must also serve the simulator and the fault suite, where many writes end with an unknown outcome.

## Verify one linearization instead of searching for it

| Option | Outcome |
|---|---|
| Search for a linearization, as Porcupine does | Not built for this size. The search is exponential in the overlap, and cascades and revoke-subject prevent a partition by key. |
| Real-time bounds per grant ("certainly revoked after the acknowledgement") | Not built. It accepts any answer while a write is in flight, which is exactly where a lease bug shows. |
| Trust the returned index | Not built. A stale replica reports its stale index honestly and would pass. |
| Take the indexes as a proposed order, and verify that order against real time | Chosen. A few lookups per check, and the checks are judged in parallel. |

The *frontier* is the highest index that any response had shown before a call started. A write must
take an index above it. A check must be right at its own index, and at the frontier if that is
higher. A check's index may trail an acknowledged write that does not change its answer, so
"indexes never decrease" would be a false rule. "Observed, then contradicted" needs no rule of its
own: the first observation raises the frontier for every later call on every replica.

Time is judged in two steps: the answer must follow from the reported interval, and that interval
must overlap the call and be at most `max_clock_uncertainty` wide. A server therefore cannot excuse
`VALIDITY_UNCERTAIN` by widening the interval, or an allow by moving it.

**A detour.** One version assumed that a check's index is applied but perhaps not released. It
derived from each answer the last write on which it depends, and kept two frontiers. That cost a
third pass and bound later calls less. Replicas report a released index, so it was removed.

**A gap in the first version.** A denial may name a grant that is newer than its index, because only
its reason is constant from there on. Judging the named grant alone let `NOT_YET_VALID` expose an
unreleased grant. Some matching grant must now give the reason at the index itself.

## Unknown outcomes

Such a write has a range of indexes, from the frontier at its start to "never". Responses narrow it:

- A grant ID that no result contains is attributed to the one pending write that can explain it. If
  none can, it is a violation, which is how a write that ran twice shows.
- A denial that only a pending revocation explains fixes that revocation. If there is one candidate,
  its whole cascade is then enforced.

With several candidates the checker accepts whichever explains the answer, so it can miss a
violation among them. A grant and a revoke-subject in one log entry are likewise unordered. The load
driver retries every unknown write before judging, which leaves no range open.

## The record

Records are varints and plain strings in 32 KiB blocks, compressed with S2. Interned strings were
estimated at 33 bytes per check against the measured 54, but need a shared table on the measured
path and a renumbering to merge. Blocks hold no pointers, and a merge concatenates them.

A synthetic history of 50M checks (Zipf, a fifth denials) and 3.4M grants takes 2,582 MiB for the
checks and 279 MiB for the writes. One run each, with `GOMAXPROCS=8`, on a shared 32-core AMD EPYC
VM whose load average was between 18 and 53:

| Version | Time to judge | Peak RSS |
|---|---|---|
| First | 56 s | 14.4 GiB |
| Reused decode buffer, per-worker check counter, `GOGC=40` (measured together) | 39 s | 8.8 GiB |

In the first version, the serial passes, mostly building the model of the writes, took half of the time.

## Testing the judge

Scripted histories cover each kind of violation and the legal history closest to it. A brute-force
reference service generates 600 overlapping legal histories with up to 60% unknown writes, and all
must pass. In 100 more, one answer is replaced by each other reason, and all must fail.

## A retry across the upgrade from version 0.1.0

The stop-and-start upgrade from 0.1.0 failed once in two CI runs: 0.1.0 acknowledged a revoke, and its retry after the upgrade had the same index and floor, plus a `removal`.
That version has no such field, and the answering replica derives it, so the stored outcome was unchanged. A history that begins on 0.1.0 now compares that field from the first result that has it. The first fix ignored the field altogether, which an independent model found weaker than necessary.
