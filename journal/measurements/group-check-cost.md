# The cost of an ordinary check through groups

## Problem

After [smaller-side](../decisions/smaller-side.md), a decision in `teams` took three to four times as long in the index as one in `polaris`. The target is 70% of the stream capacity of `polaris`.

## Roofline

`BenchmarkIndex` in `internal/dev/bench` fills an index with a workload's 3M grants, and gives it that workload's checks. All figures of the index come from 8-core AMD EPYC VMs,
whose speed drifts by a third within minutes. Variants therefore shared one process, and alternated every few milliseconds.

In 600 MiB of huge pages, a dependent random load took 207 to 225 ns. With 64 prefetches in a row, a line took 10 to 14 ns.

| For each check | `polaris` | `teams` |
|---|---|---|
| Cache lines prefetched, counted in the final design | 7.3 | 20.5 |
| Their time if all miss and overlap, ns | 75-100 | 210-280 |
| Time for 256 repeated checks, which miss nothing, ns | 300 | 840 |
| Time in batches of 16, ns | 420 | 1,260 |

The memory would allow a check four times as fast. The limit is the instructions: 56% of the checks first fail on the subject's own grants, and then walk the pattern trie, an action set and the memberships.

## Attempts

Each change had a switch, and every combination gave the same decisions. The switches themselves slow the first row. Times are medians for `teams`, in ns.

| Change, alone | In batches of 16 | Single | Kept |
|---|---|---|---|
| None | 1,624 | 1,947 | |
| A pass collects its prefetches, and issues them in one loop | 1,419 | 2,128 | For batches |
| The same, issued after every 16 lines | 1,455 | 2,133 | No |
| A 256-bit filter of each group's descendants, tested against the hash in an edge | 1,573 | 1,863 | Yes |
| A short list of edges is walked without callbacks | 1,573 | 1,840 | Yes |
| Those two together, so that the list is filtered without a branch | 1,448 | 1,740 | |
| The likely path is prefetched, one level in each pass | 1,574 | Not used | Yes |
| A path remembers its last wildcard hash | 1,617 | 1,877 | No; 1% on the final design |
| All of these | 1,262 | 1,912 | |

| On top of those, three runs with batches of 64 | Gain | Kept |
|---|---|---|
| 32 queries overlap instead of 16 | 1 to 13% | Yes |
| 4 entries in a bucket instead of 7, so that fewer overflow (two runs) | 5 to 11% | No; the tables would take 75% more memory |

Prefetch instructions had 28% of the profile. The likely cause is that one which misses the TLB waits for its page walk, which has two dimensions in a VM, so that only adjacent ones overlap.
These machines have no performance counters with which to confirm that.

| Not built | Why |
|---|---|
| A filter of each subject's chains, to skip its own probes | It cannot forget, so grants of 15 minutes would fill it within hours. Only a benchmark would gain. |
| A cache of decisions | Any of 400 writes a second can change which grant is named. It would hit only at saturation. |
| Answering from the prefetched path | It would be a second path that can allow, for at most a sixth of the time. |

## Keeping the filter's writes bounded

A nesting adds its filter to every ancestor. The first version stopped only at a group that had every bit. It also follows ended memberships, so a group that has left 50,000 others could cost
50,000 steps for each of 256 bits. A nesting now gives up after 128 steps, and adds its bits to one global filter that every search includes. A caller can fill that filter until the index
is rebuilt. That takes away this filter's gain and nothing else, since the signatures of ancestors still prune.

## Result

The earlier and the final index ran in one process, on a seed that I had not tuned on. Their decisions were equal. Cells list four runs, in ns.

| | `polaris`, before | After | `teams`, before | After |
|---|---|---|---|---|
| Batches of 64 | 362, 413, 392, 491 | 344, 376, 365, 435 | 1,082, 1,279, 1,629, 1,235 | 935, 1,123, 1,231, 1,091 |
| Batches of 2 | 481, 558, 499, 662 | 551, 672, 571, 808 | 1,545, 1,567, 1,308, 1,334 | 1,681, 1,744, 1,443, 1,436 |
| Single | 582, 640, 593, 621 | 592, 658, 599, 658 | 1,549, 1,461, 2,047, 1,467 | 1,488, 1,442, 1,964, 1,401 |

`teams` gains 12 to 24% in large batches, and `polaris` 5 to 11%. A batch of two loses 0.1 µs for each check, because it clears the buffers of 32.
**A decision with groups still costs about three times one without**, as it reads 2.8 times as many cache lines.

## End to end

One run each at 3M grants, on a 32-core VM with under 1% of steal. No check failed, and no answer was wrong. **The p99 is 1.53 times that of `polaris`, and misses the target of 1.2.**
The index explains only about 1 µs of the 21 by which the CPU times differ. I did not find the rest.

| | p50, ms | p99 | p99.9 | CPU per check, µs | Peak RSS, MiB |
|---|---|---|---|---|---|
| `polaris`, 60 s | 0.25 | 0.68 | 3.6 | 89 | 1,036 |
| `teams`, 240 s | 0.28 | 1.04 | 4.3 | 110 | 1,351 |

On eight cores `saturation` measured its own generator: 600,000 checks/s for `teams` and 325,000 for `polaris`. A temporary driver therefore replayed prepared messages of 64 checks over 16 direct
streams, to a replica with two cores and 3M grants. It made no writes, and counted the allows without verifying them. The medians of nine periods of 3 s were 1.99M checks/s in one run
of `polaris`, and 1.26M and 1.57M in the runs of `teams` before and after it. That is **63% and 79%, so the target of 70% is not shown.** A second run of `polaris` timed out.

A later `saturation` search with 20 generator cores ended at 520,000 checks/s with groups and 840,000 without, at 3M grants, which is 62%. It ran once, and a timeout
cut off the verification of the run with groups. Loading that data took 207 s, against 90 without groups.
