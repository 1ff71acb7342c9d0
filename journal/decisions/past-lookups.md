# Past lookups replay the audit log into a small check index

## Problem

"Who could write this last Tuesday?" needed a hand-written replay. The state drops a grant an hour after its end, and an expiry has no audit record.
The answer must equal that of the time, start within a second after a day of 400 writes/s, and add nothing to apply.

## Options

Only the last was built. The others were judged by reasoning.

| Option | Verdict |
|---|---|
| Keep ended records in the state | Tens of millions of records a day in every image and backup. |
| A history database on each voter | Two random inserts for each write, and a protocol to fetch what a replaced voter lacks. |
| Archive the change feed of the check index | Exact by construction, but a second copy of every write, with a gap at each restart. |
| Replay the log archive on a backup | Exact, but it takes minutes for a day. |
| Read the relevant audit events into a check index of their own | Chosen. The archive is already replicated and retained, and the index's code makes the decisions. |

## Reading little

A filter key for each subject would select every segment in which that subject ever got a grant. Each change therefore adds keys with the class of its remaining validity,
and a lookup probes only the classes that reach its time. That raised a synthetic segment from 78.4 to 82.1 bytes a write (`BenchmarkSeal`). The sealer's extra CPU time was not measured separately.

More keys also mean more false positives: an estimated 45 segments a day for one path, at about 28 ms each. Two changes made them cheap.
The search now looks for the name in the decompressed columns before it restores any record, and stops after the last occurrence. Grants to everyone and on `**` concern every
lookup, so the header has their latest end instead of a key. The gains of these two were not measured separately.

`BenchmarkPastLookupAfterADay -segment-count 2880`: 34.6 million synthetic grants with the lifetimes and subjects of `polaris`, in memory-backed files, on a busy machine, ten lookups of each kind in one run.
It times the loading of the state, without the API's admission control, groups, delegations or revocations.

| Lookup | Mean | Longest |
|---|---|---|
| One subject | 0.52 s | 0.68 s |
| One path | 0.62 s | 0.90 s |

Each level of nested groups adds a pass over the filters. A subject with thousands of live grants takes many seconds, because most segments then have a result.

## Baselines

The log alone would stop working once the retention removes its first record: a grant that was created before that, and has expired since the time in question, is recorded nowhere.
A voter therefore saves the access in effect as segments of synthetic events, after a week or 3,000 segments. That also bounds the filters that a lookup reads, and lets lookups resume after a data loss.
A new cluster saves none in its first day. Sealing continues between the parts of a baseline, because the state keeps only a limited backlog.

## What the seeded comparison found

It records the answers of lookups during random histories, and asks again later.

- An extension moves a grant to another request, which the replay had missed.
- A condition's required groups also apply to each delegator. The first version loaded only the groups of the subject, and the audit log does not have the memberships through which a
  group's grant was delegated. The replay now takes the delegator from the caller of the write, and reads the creation of a renewed delegation even if that had expired.

## Who did it

The trace ID travels in the check's context, which every interface, agent and adapter already carries, so no codec changed. Finding the delegator during a check would cost it a walk
of the chain, and the check process has no issuers. `audit decisions` finds it when it reads the log.
