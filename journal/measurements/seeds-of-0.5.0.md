# The seeds of version 0.5.0

The target was 100,000 seeds on the final code. **It is missed: 8,880 ran there**, beside those of CI. A seed takes about 1.6 s of CPU time, and the machine was shared.

    go test -c -tags integration -o sim.test ./internal/dev/sim
    ./sim.test -test.run '^TestSeeds$' -first-seed 6043000000 -seed-count 20    # also -confirmers, -policy, and the other families

| Code | Seeds | Families | Failures |
|---|---|---|---|
| From f00ca69 to the first protocol fixes | 10,320 | All | One false alarm of the history checker. At distant sites, a replaced voter that stayed unready, a wrong expectation about subleases, and the failures below. |
| With the new election rule, before it was limited to six voters | 17,940 | Five and six voters, with and without confirmers | [One wrong interval](../bugs/narrowed-interval-as-arrival-bound.md), [one stop of writes](../bugs/leader-counts-hung-voter.md), five checks of five voters that waited 3.0 to 3.3 s, and one interval that was too wide |
| 3e51d8f, which has the final protocol | 3,080 | All but the distant ones | None |
| The same | 5,760 | All but the distant ones | Seed 44,003,684 of `TestStepSeeds`, below |
| The same | 40 | Sites up to 400 ms apart | Both batches of 20 had a failure, such as a check that was refused with `LAGGING` |

In seed 44,003,684 of `TestStepSeeds`, which steps three to five witnesses, the time floor of an entry was 74 ms ahead of true time. That many wrong witnesses are outside the fault model,
but the test requires a right floor nevertheless. It was [fixed](../bugs/drifting-witness-moves-covered-baseline.md) after version 0.5.0.

Of the other failures, only the wrong interval could have given a wrong answer, and it is fixed. Seeds 2,042,003,002, 2,042,004,134, 2,042,004,708 (with `-confirmers`) and 6,042,008,416 still fail on the final protocol.
The last has six voters and a 3 s interval that contains true time, after freezes and restores. It resembles [the open bug](../bugs/interval-exceeds-uncertainty-limit.md), and its cause was not examined.
Neither was that of the waits. A few percent of the distant seeds fail through stalls, late promotions, refused checks or wide intervals.

The replaced voter stayed unready because the leader's covered reply always trailed those of a majority under steady writes. The coverage now also reports that earlier round. `spec/trust.pml` does not model this.

## Attempts to make a seed cheaper

The profile is flat, and none of these was kept. The traces were identical.

| Change | CPU time |
|---|---|
| A typed heap, and quorums in slices | 1 to 3% less |
| Huge pages | 4% less |
| `GOGC=1600` | The same |
| Specialized allocation with `GOAMD64=v3` | 5% more |
| Profile-guided optimization | 9% more |
