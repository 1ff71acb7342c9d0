# Scheduling the tests

## The problem

CI failed four session tests under the race detector on a 32-core virtual machine, whose host takes up to 40% of the CPU time. No fault had been injected, yet
the logs showed elections, `CLOCK_UNCERTAIN` and `CLOCK_EVIDENCE_MISSING`. Separately, `go test ./...` took 8.6 minutes on two cores.

## What a cluster costs

These are the cores that an idle five-node dev cluster used. Each row is one sample of 4 s on 16 overloaded cores, so the figures are probably high.
A later profile of one replica gave 0.11 cores, and 0.24 with the race detector.

| Build | `GOMAXPROCS` | Replicas | Supervisor and delay proxy | Check processes | Witnesses | Total |
|---|---|---|---|---|---|---|
| Plain | 2 | 1.12 | 0.42 | 0.10 | 0.04 | 1.7 |
| Plain | unset | 0.88 | 0.47 | 0.17 | 0.04 | 1.6 |
| Plain | 32 | 1.09 | 0.53 | 0.11 | 0.04 | 1.8 |
| Race | 2 | 2.15 | 0.58 | 0.12 | 0.09 | 2.9 |
| Race | unset | 1.79 | 0.60 | 0.20 | 0.09 | 2.7 |
| Race | 32 | 2.20 | 0.73 | 0.13 | 0.08 | 3.1 |

CI could run eight race-built clusters, about 24 cores before any request, beside ten packages of unit tests and the compiler. At 40% steal the machine has 19.

**Wrong guess: one event loop per core makes a cluster expensive on a large machine.** The cost hardly depends on `GOMAXPROCS`.

**The raised priority of the check processes makes an overload worse.** Two race builds of `TestSessionLifetime` ran side by side on the same overloaded cores, three times.
With `CAP_SYS_NICE`, 8, 6 and 7 of ten subtests failed. Without it, 2, 3 and 4 did. The mechanism is not established. `test_race` drops the capability, and `test_integration` keeps it.

## Was a session wrongly ended?

"A longer membership takes over" ended with `EXPIRED`. A slow set-up cannot explain that, because both memberships exist before the session starts. The logs show
replicas without a clock for over a second, at about the time of the first expiry. By the code, a session whose watch is unconfirmed for 600 ms checks again. That check names the older
membership, and the session ends at its expiry unless `Explain` finds the longer one again in time. This stays: the longer membership may have been removed while
the watch was silent, and assuming otherwise would let a session outlive an expiry. The manual now says so.

## Options

| Option | Result |
|---|---|
| A lower `GOMAXPROCS` for each process | No gain, as above |
| Compile Ed25519 without race instrumentation | Not tried. Go frames of signature verification were 3% of a replica's profile, and 44% had no Go stack. |
| A lower `go test -p` | Rejected on paper: it bounds neither the parallel tests within a package, nor a contributor's plain command. |
| **Slots that the test binaries share** | One for every four cores, or ten with the race detector. All six packages passed with `-race` on eight cores of 16 that had a load average of 45. |
| A slot for each cluster | Rejected on paper: a test with two clusters can deadlock. Each package holds one slot throughout, and only parallel tests take more. |

Four session tests needed a 4 s grant to outlast several writes. They now repeat a set-up that ends within a second of the expiry, and keep the lifetime and every assertion.

## The quick suite

Before, `go test ./...` used about 890 s of CPU time in its test binaries: 252 s in the simulator, 184 s in `test`, 120 s in `test/signin`, 72 s in `test/operations`,
62 s in `test/faults` and 47 s in the index. The longest files got a build tag. The constraint `integration || race` keeps a test under the race detector
without adding the other integration tests to that run.

With a warm build cache, `go test -count=1 ./...` then took 310 s on two cores of a machine that was otherwise overloaded (one run). A run before the last
eight files were tagged took 298 s, so their gain is not established.
