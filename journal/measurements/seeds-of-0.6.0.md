# The seeds of version 0.6.0

These 1,002 new seeds ran on three shared cores, beside those of CI. **None gave a wrong answer.** The sample is too small to show a rate of one in 2,000, and it precedes the last change to the cover of a step back.

    go test -c -tags integration -o sim.test ./internal/dev/sim
    ./sim.test -test.run '^TestSeeds$' -first-seed 8300000 -seed-count 20    # batches 100 apart, also from 8400000 and in each other range

| Family | At c4703581 | With the fix for a [returning voter](../bugs/returning-voter-ends-covered-step-back.md), as in f9e7adcf | Failures |
|---|---|---|---|
| `TestSeeds` below 1,000,000,000 | 100 | 20 | 0 |
| The same with `-confirmers`, `-groups` and `-policy` | 32, 24 and 24 | 0 | 0 |
| Agents | 60 | 12 | 0 |
| From 2,000,000,000 | 100 | 20 | 0 |
| Six voters | 75 | 15 | 0 |
| Distant sites, from 5,000,000,000 | 75 | 15 | 1 |
| Distant sites, from 9,000,000,000 | 75 | 15 | 4 |
| `TestStepSeeds` | 100 | 20 | 1 |
| `TestImageSeeds` | 50 | 10 | 0 |
| `TestSyncLeaseSeeds` | 48 | 12 | 0 |
| `TestResizeSeeds` and `TestHungColdStartSeeds` | 40 each | 10 each | 0 |

| Seed | Failure | At b27bc1c5 |
|---|---|---|
| 8,300,112 of `TestStepSeeds` | [Unequal steps back grew](../bugs/unequal-steps-back-grow.md). | Fails too |
| 5,008,300,114 | A check waited 4.3 s. A handover for placement began 0.9 s after a hung disk and a partial partition, under sync leases. | Not run |
| 9,008,300,011 | A check waited 3.3 s, because the election after a partial partition took 2.9 s. | Passes |
| 9,008,400,005 and 9,008,400,009 | Checks waited 3.1 s and 4.1 s. The traces were not examined. | Both pass |
| 9,008,400,002 | Six voters lost their first leader and another voter 53 ms after the election of a cold start. The other four elected no leader within 17 s. The cause is unknown, and no scenario shows it. | Fails alike |

A change to the protocol changes what a seed does, so a seed that passes at b27bc1c5 proves no regression. The rates of the two commits were not compared for the seeds from 9,000,000,000.
