# Operation IDs and the retry window

## Problem

A retry must return its original outcome, and an operation must never run twice. Outcomes cannot be kept
for ever, and once one is forgotten its ID looks new.

An operation ID is a UUIDv7, so it carries its own time. The watermark is the floor minus one hour. An ID below it is
refused whether or not its outcome is still stored, and the floor never decreases, so a window cannot reopen.

## Order of the checks

| Step | Failure | Recorded |
|---|---|---|
| Stateless validation | `INVALID_ARGUMENT`, `LIMIT_EXCEEDED`, `OPERATION_ID_INVALID` | no |
| The credential, by the floor | `UNAUTHENTICATED` | no |
| The watermark | `RETRY_WINDOW_CLOSED` | no |
| A recorded outcome is returned | `OPERATION_ID_REUSED` | no |
| The clock, and the credential by the interval (not for revocations and node changes) | `CLOCK_*`, `UNAUTHENTICATED` | no |
| Skew, if the entry has a clock | `OPERATION_ID_SKEWED` | no |
| Authorization and execution | any refusal | yes |

The watermark precedes the lookup, because replicas delete outcomes at different moments. The lookup precedes the
clock, so that a retry works with every witness down.

## What an outcome stores

Storing the response would repeat the subject, the resource and the actions. Pointing at the grant would be wrong: it
can be revoked, and an ID from a fast clock outlives a short grant. A retry brings the request with it,
so the outcome holds only what the request does not: a 16-byte hash of the request, the index, the floor, the position in the
entry and two validity offsets, or else the refusal. One function builds the result from the request and the outcome,
for the first attempt and for a retry, and it cannot read the state.

Keys start with the ID, so they are ordered by time, and one range delete a minute removes the expired ones.

## Avoiding the read

Nearly every ID is new, and proving that costs a Pebble read.

- Skipping the read for an ID above the highest recorded timestamp was not built. IDs of concurrent clients interleave, and one
  client whose clock is four minutes ahead would disable it for all.
- Chosen: a set of 64-bit fingerprints for each second, covering the IDs from 20 s behind the floor onward. Older
  IDs, and matches, read the store. It has no false negatives, so replicas need not agree on it.

Loading a million grants took 8.5, 9.8 and 10.8 µs each with the filter, and 10.7, 11.3 and 12.5 µs without
(method in [state-layout.md](state-layout.md)). A gain of 7 µs or more was expected, the cost of a warm read that finds its key. A
miss at the end of the key range is far cheaper. The filter was [later deleted](write-declarations.md) for that reason.

## After a data loss

A cold start that accepts data loss has lost outcomes too, so every ID that may have been used must be closed.
These versions are wrong (by reasoning):

| Version | Failure |
|---|---|
| Raise the watermark to the surviving floor | The floor is as old as the surviving disks. Every lost ID is above it. |
| Raise it to the time of the recovery | A lost ID from a fast clock is up to five minutes later. |
| Add five minutes, with skew measured from the interval's upper bound | The lost leader's upper bound may exceed the new leader's, so an admitted ID can still be above the watermark. |
| Add five minutes for every operation | Nobody can revoke with an ordinary ID, just when lost revocations must be repeated. |

Chosen:

- Skew is measured from the floor, which is never ahead of true time. No admitted ID is more than five minutes ahead of true time.
- The cold start has no clock, so it only sets a flag. The first entry with a clock fixes the time of the loss as its upper bound.
- IDs up to five minutes after that time are closed. The error carries `min_operation_time`, and the SDK mints new
  operations at that timestamp, which is admissible as soon as the floor has advanced by one interval's width. Until then the answer is a retryable
  `RECOVERING`. A caller that mints IDs by its own clock alone waits five minutes.
- For revocations, only IDs up to the time of the loss are closed.

What remains possible: an operation that needs no clock (a revocation or a node change) can run again if it is retried before
any clock has returned, or if its ID was admitted without a clock and is far in the future. A revocation can also run again if its
ID was ahead of true time by more than the outage lasted. A repeated revocation only removes authority. Nothing that adds a grant or a role can run twice.
