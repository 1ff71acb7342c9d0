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
With `CAP_SYS_NICE`, 8, 6 and 7 of ten subtests failed. Without it, 2, 3 and 4 did. The mechanism is not established. `test_race_processes` drops the capability, and `test_integration` keeps it.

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

## The duration of CI

A run took 2,838 s on 32 cores: 1,341 s for the steps that ran side by side, which kept every core busy, and 1,496 s for the serial ones. The goal is 1,680 s.

**The disk.** Four tests failed in that run by timeout, two of them after 3 minutes per subtest. They expect `doctor` to find nothing, and it reported `disk_low`, because less than 15% of the disk was available.
Two of them fail the same way on a `tmpfs` that is 85% full, and all four pass with enough space. They now check the disk first. CI itself had added to the disk's
use: each of the 416 mutants leaves about 28 MB or more in the build cache. The mutants now have a cache of their own, which is deleted after their step.

**One mutant's build.** These are CPU seconds for a change in `protocol/recovery`, from one or two samples each on a loaded machine.

| Options | Total | The simulator's package |
|---|---|---|
| Before | 17.6 to 18.6 | 11.4 |
| `GOGC=off` | 13.4 | |
| `GOGC=400`, `GOMAXPROCS=1` | 12.4 | |
| `GOGC=400`, and `-dwarf=false` for the simulator's package | 15.0 | 8.6 |
| **The same with `-l`** | 10.0 | 3.9 |
| The same with `-N -l` | 9.1 | 3.4 |

Four seeds ran in 5.6 s with inlining in the simulator's package and in 4.7 s without, so `-l` has no measurable cost. `-N` gains too little to risk one.

**Work that was done more than once.** The `go` command shares only finished work with another one. On an empty cache, the first 32 mutants each compiled the same libraries, which take about 250 s
of CPU time, and so did the linter, the simulator and `build_tests`. Now one command compiles them while the others wait. `build_tests` also linked every test binary twice, although Go caches no link, and
`go test` ran vet again for each set of flags. The gains of these three changes were not measured separately.

**Overlap.** The serial steps leave most cores idle.

| Option | Result |
|---|---|
| Continue all steps of the first phase during the unit tests | Rejected: the mutants write gigabytes, which can delay the `fsync` of a test whatever their priority. The tests of `ops/admin` took 126 s while the machine was busy with builds, and 14 s soon after. |
| Run anything beside the clusters | Rejected on paper, for the reasons at the top of this file. |
| **Continue the models and the simulator at the lowest priority during the unit tests** | They only compute. They also get half as many processes as there are cores, instead of eight. |
| **Install the programs of `test_integration` in the first phase** | Moves 39 s out of the serial steps. |
| **Run the unit tests with and without the race detector together** | The step without it took 141 s for about 760 s of CPU time. |
| A slot for every three cores, which gives `test_integration` ten instead of eight | Not done, because it reduces the margin for a host that withholds CPU time. By estimate it would save two minutes. With a slot for every two cores of an overloaded machine, no test failed in one run of five packages and most of `test/faults`. |

With a warm build cache, `go test -count=1 ./...` took 484 s on two cores, for 741 s of CPU time, while the machine's other cores and its disk were busy (one run). The simulator's package took 122 s of that.

## Single slow tests

In one run on an overloaded machine, 119 of the 127 packages without clusters used 609 s of CPU time: the simulator 203 s, `ops/backup` 49 s, the index 47 s, `cli` 42 s, the fixtures of the rules 38 s and the audit archive 37 s.
Their slow tests share files with helpers and quick tests, so a build tag would have needed many new files. 59 of them call `testutil.SkipInQuickSuite` instead: those of the simulator above 2.5 s, except `TestSeeds`, and
the others above 7 s, except the readers of frozen fixtures. The call has no effect with the tag `integration` or the race detector, so CI runs the same tests as before.
The 13 changed packages then used 186 s of CPU time instead of 526 s (one run each). The second run had its temporary files in memory, which accounts for an unknown part of that. The whole suite was not timed again.

## Three paths with one thread

During the work on version 0.6.0, a run took 2,382 s: 622 s for the first phase, all of it `test_mutants`, 522 s for the second, all of it `test_race_units`, and 1,236 s for the serial steps.
The measurements below are single samples from a machine with a load average of 100 to 300, which also inflates CPU time.

| Cause | Measurement | Change |
|---|---|---|
| The mutants compiled the originals of 26 packages one after another, before the first mutant started. | 261 s, for 813 s of CPU time | One `go list -export -test` compiles them all. A build without edits then compiles only the test's `main`. |
| Each mutant's build used every core. | 16.9 and 21.1 s of CPU time, against 14.0 and 19.4 s with one thread | `GOMAXPROCS=1`. `GOGC=off` gained nothing certain on top of that. |
| In `internal/cli`, tests with parallel subtests were not parallel themselves, so they ran one after another. | With the race detector, 124, 85 and 37 s | Those three are parallel. |
| `TestRepairContinuesInLaterEntriesAndAfterARestart` has one thread. | 34 s of CPU time, and over 300 s with the race detector | The race tests of `internal/state` only compute, so they start in the first phase as `test_race_state`. |
| `test_release` built grantd without a cache while the machine was otherwise idle. | 120 s for the step | The comparison of two builds starts no cluster, and is now `test_reproducibility` in the first phase. The demos still have the machine to themselves. |

Of that repair test's CPU time, 72% is in `ListUnexpiredIDs`, which reads all changes of its transaction for each spelling that the migration to format 5 examines. That is unchanged.

**Priorities.** The first mutants now run while the other steps still compile, and some of their scenarios use real timers or processes. So every other step of the first phase, and each mutant's build, has a niceness of 19.
`test_race_state` has 10, so that its longest test gets a whole core. The second phase has fewer packages than before, and the steps with clusters are unchanged.

**The slowest mutants are not the cause.** Each of the 20 mutants without a scenario is caught by one of the first six seeds, and the longest scenario of a mutant takes 49 s.

The estimated gain is 7 to 9 minutes: about 300 s in the second phase, 80 s in `test_release`, and 50 to 150 s in the first phase, which is now bound by its CPU time.
With a warm cache, what remains of `test_release` took 54 s on four busy cores.

**Timeouts.** The cold build took 776 s at the lowest priority on that machine, so the limit of a script in `test/operations` is now 20 minutes instead of 10. With the race detector and 32 parallel tests on four busy cores,
two tests of `apply` reached a command's default timeout. Their fixture now passes `--timeout 2m`, and that overloaded run was not repeated.
