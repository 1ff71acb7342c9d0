# One conversion of a grant for each boundary

## Problem

Conditions will add a field that restricts a grant. If any boundary drops such a field, a check allows too much. Three paths could do that silently:

- A stored grant reached the check index by two conversions: `Grant.ToRecord` after a write, and a hand-written decoder at a restart.
- That decoder skipped unknown tags, and the seed of its fuzz test was a hand-written grant that a new field would not enter.
- An agent refused an unknown kind of change, but ignored an unknown field of a record.

## Decision

`entity.DecodeRecord` is the only conversion from the store to the index. A write decodes the bytes that it has just stored, so a forgotten
field fails in the first test that sets it. The decoder lists the tags that no check needs, and refuses all others. Every field number that
versions 0.1.0 to 0.4.0 define for `StoredGrant` is known to it. An agent refuses a record with an unknown field.

`model.Permission` holds what a grant permits. It has no `Covers` or `Evaluate` yet, because coverage depends on the action sets in the store.

`TestEveryFieldOfAGrantCrossesEveryBoundary` compares the representations by field name, through reflection. It also fails for a field that
none of its grants sets. `Snapshot.FindRecord` reads a record back from the index, and only this test uses it so far.

| Option | Why it lost |
|---|---|
| The generated decoder at a restart | It allocates for each grant, which the hand-written one was written to avoid. Not measured again. |
| Two conversions, and a test that compares them | It saves 990 instructions for each write, but each field needs one more edit. |
| One nested protobuf message in the API, the store and the feed | It changes stored bytes, audit hashes and the API. A new field can still be one shared message. |

## Trial

A trial `uint32` field needed six messages in five `.proto` files, eight hand-written Go files, and a value in the test. That only carries the
value: it covers no validation, evaluation, command line or console. `HasWildcards`, which has all its logic, appears in 29 files, so the two
counts are not comparable.

Each of the eight assignments was then left out alone, as was the test's value, and once the decoder accepted the tag but ignored it.
The test failed in all ten cases, and named the field or its number.

## The allocator

`index/allocator` has the chunks, free lists, epochs and prefetching. In package `index`, only `layout.go` and the two containers still import
`unsafe`. The containers stayed because they depend on the index's header and on its cache of ended edges. The typed accessors stayed plain
methods, so that the compiler inlines them as before. The group graph is not a separate package: it shares its blocks with the names.

## Cost

Instructions in millions under Cachegrind, one run each. The machine was too busy for timings.

| Measurement | Before | After |
|---|---|---|
| `BenchmarkDecide/typical`, 50,000 grants and 1,000,000 checks: the index's packages | 2,940 | 2,929 |
| `state.BenchmarkLoad`, 50,000 writes and a restart: `Batch.Append` and the three stages | 81.5 | 81.6 |
| The same: the decoder | 49.8, at the restart | 99.1, at the restart and at each write |
| The same: package `access` | 53.2 | 53.0 |

A write thus pays 990 instructions for the decoder, and one copy of its resource for the feed's log.
