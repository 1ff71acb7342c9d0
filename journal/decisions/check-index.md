# The check index

The lists and checkpoints described here were later replaced by [trees](bounded-checks.md).

## Problem

Every check reads this index while one writer applies the log to it. It has to hold 4.5M retained grants in
under 700 MB, give the garbage collector nothing to scan, answer as of a log index that the writer has already
passed, and cost the same whatever shape the grants have. A revocation has to be one mark, so all cascading
happens on the read side.

## How it was measured

A 32-core AMD EPYC virtual machine, Go 1.26, `GOMAXPROCS=2`. Other work kept the load average between 13 and 80,
so times vary by up to a factor of two between runs. Variants in one table ran at the same time, and a range is
the lowest and highest of three repeats. Differences under 20% mean little. Nothing here was timed on an idle machine.

The typical population has 128,000 subjects of 28 bytes, resources of 37 bytes, 1.5 actions per grant, 25%
subtree patterns and 10% delegations. Queries are uniform over all grants, which is the worst case for caches.

    go test ./internal/state/index -run '^$' -bench . -grants 3000000

The memory figures, the map version and the variants with one mechanism removed came from temporary patches, on the same population.

**Roofline.** A dependent random load from 512 MB of huge pages took 181-188 ns. A check whose data is all in
cache took 190 ns in the quietest run. An exact-path check needs two misses in sequence (bucket, then block), so
the bound is about 560 ns. A subtree check needs four, since the subject tells which patterns to probe: about
930 ns. The typical mix is thus bounded at about 650 ns alone, and near 190 ns in a batch that hides every miss.

## Layout

The first candidate was the obvious one: `map[key][]*grant` and `map[ID]*grant` under a read-write lock, probing
the path and then each prefix.

| Design | Grants | RSS after a collection | Bytes per grant | RSS before it | One collection | Check |
|---|---|---|---|---|---|---|
| Maps of pointers | 3M | 1,241 MB | 413 | 1,507 MB | 4.6 s | 1,440-2,230 ns |
| Arena on the Go heap | 3M | 455 MB | 151 | 616 MB | 0.8 ms | 1,020-1,440 ns |
| **Arena, mapped (chosen)** | 3M | 451 MB | 150 | 463 MB | 0.4 ms | 710-870 ns |
| Maps of pointers | 4.5M | 2,053 MB | 456 | 2,532 MB | 6.9 s | |
| Arena, mapped | 4.5M | 665 MB | 147 | 678 MB | 1.4 ms | |
| Arena, mapped | 45M | 6,518 MB | 144 | 6,531 MB | 1.0 ms | |

A grant is a 53-byte header and its resource, 16 bytes per action, and about 10 bytes of table for its ID and for
each action. Longer resources or more actions pass 700 MB at 4.5M. After the 45M index was dropped, RSS returned to
within 8 MB of its start. An index with one grant costs 8 KB and 3.4 µs, because only regions of 2 MiB or more are mapped.

## What each mechanism gains

Each row removes one mechanism from the final design. Times are per check, at 3M typical grants.

| Variant | `Decide` | `DecideBatch` |
|---|---|---|
| Final | 710-870 ns | 300-330 ns |
| No huge pages | 850-1,070 ns | 520-750 ns |
| No prefetch of the subject's and the exact chain's lines | 1,000-1,320 ns | 520-670 ns |
| No pattern-length masks: probe every prefix, for the action and for `*` | 1,380-1,700 ns | 1,600-2,210 ns |
| No reader registration (unsafe) | 820-1,040 ns | 330-430 ns |

Registering readers costs less than the noise. That decided for epochs over version validation, under which every
load of a block, text included, would have to be atomic and safe on garbage. Validation was not built.

| Mechanism | Case | With | Without |
|---|---|---|---|
| Cached ancestor walk | Depth 32, 100,000 children, in a batch | 350-390 ns | 560-800 ns |
| Checkpoints | 300,000 revoked grants on one key | 320-350 ns | 3.7-5.0 ms |
| Four checkpoint levels, against one | Grant, revoke and two checks on one key, one up to 200 entries behind | 2.4-3.7 µs | 220-260 µs |
| `AddBatch`, against `Add` | Loading 3M grants | 1.0-1.3 µs | 1.4-1.5 µs |

## Shapes

Each shape is added to the 3M typical grants. This is the last run, at a load average of 50-70, in which the
typical case was slower than in the tables above.

| Shape | `Decide`, ns | `DecideBatch`, ns |
|---|---|---|
| Typical | 980-1,210 | 470-550 |
| 100 hot grants | 350-520 | 400-570 |
| No matching grant | 650-710 | 250-470 |
| One subject with 1M grants | 500-950 | 280-350 |
| One resource with 1M grants | 530-720 | 210-340 |
| One key with 100,000 actions | 540-620 | 300-400 |
| Paths of 64 segments | 800-820 | 620-660 |
| Depth 32, 100,000 children | 520-660 | 350 |
| One key with 300,000 expired grants and a valid one | 380-390 | 380-390 |
| One key with 300,000 revoked grants | 360-390 | 320-360 |
| One key with 300,000 children of a revoked parent | 360-380 | 300-400 |
| One key with 300,000 grants not yet valid | 390-420 | 250-390 |
| A matching subtree grant at each of 64 depths | 10,800-11,600 | 10,300-10,500 |

## Long chains

A key that is renewed constantly keeps an hour of ended grants, and a revoked ancestor can end any number of them
with one mark. Three designs were rejected on paper:

- **The writer unlinks ended grants.** It would have to visit the descendants of a revoked grant, and it cannot
  unlink what a reader at an older horizon still needs.
- **Scan newest first.** Under churn the first allow is then an unreleased grant, for which the replica has to
  wait. Oldest first gives the lowest `ChangedIndex` and stops at the horizon.
- **Name any ended grant in a denial.** It would help denials only. An allow behind 300,000 ended grants needs
  the skip anyway, and with it the exact rule costs one more field.

So readers save their scan, with the log indexes and times for which it holds.

## Wrong guesses

- Prefetching the subject's block and the grant's block together was expected to remove a whole miss from
  `Decide`. By itself it gained nothing (920-1,060 ns with, 910-1,070 ns without): many checks then probed a
  subtree chain whose bucket nobody had prefetched. With all chains prefetched it is worth about 12%
  (770-860 against 870-1,040 ns), and that second prefetch is worth about 7% (against 840-940 ns).
- The first benchmark showed 1,380 ns, with each query's strings scattered over the heap. That timed misses which
  a server, reading a message that it has just received, does not have.
- With a constant lag of 100 entries, one checkpoint level looked as good as four (1.7-2.3 µs against 1.8-2.1).
  That lag happened to suit the two alternating slots. A random lag showed the factor of 60 to 90 above.
- Random histories against the list model passed at once, but the tests missed 7 of 21 deliberate defects, among
  them three of a checkpoint's time conditions and the retry after a bucket split. Each now has a test.

## What is not flat

- The first check on a long chain scans it: 4-12 ms for 300,000 grants. That recurs when one mark ends the whole
  chain, when the checkpoint cache doubles (up to 32,768 grants), and if all the chain's checkpoints are evicted.
- Each matching pattern is probed, to find the oldest allow: 64 nested subtree grants cost about 11 µs.
- Revoking any grant or subject that has delegated invalidates every cached ancestor walk. The next check under
  each parent repeats its walk, of at most 32 steps.
- Growth never rehashes more than one bucket, but the writer takes the fault on each new huge page. In one load of
  3M grants the longest `Add` was 0.34 ms. In three others about 100 to 300 calls took over 0.2 ms, typically 6-8 ms and
  at most 19 ms; without huge pages the 90th percentile of such calls was 1.2 ms. The likely cause is the
  hypervisor backing fresh pages. It happens once per 14,000 grants of growth, and delays no reader.
