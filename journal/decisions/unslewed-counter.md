# The witness's counter follows the unslewed clock

**Problem.** A lease needs one timebase within 500 ppm. The host timebase is `CLOCK_BOOTTIME`, and the counter was `CLOCK_MONOTONIC`. The kernel slews both with the wall clock, and
chrony's default `maxslewrate` is 83,333 ppm. The manual required a lower limit, but on managed Kubernetes the node image decides it. A model found this by reading; nobody produced a stale answer.

| Option | Result |
|---|---|
| The witness refuses while `tick` and `freq` are out of bounds | Not built. Every correction by chrony would be an outage of that node, and of all nodes after a correction upstream. |
| Leases allow for 10% | Not built. Each stall of writes would be a fifth longer, always. |
| The witness publishes the inverse rate in its page | Not built. It polls every 100 ms, so the start of a slew would cost up to 10 ms, and more while it is paused. |
| Read `CLOCK_MONOTONIC_RAW` for each check | Go has no vDSO call for it. A system call takes 337 ns. |
| **`CLOCK_MONOTONIC` plus an offset that is measured each millisecond** | Chosen. `ReadClocks` takes 80 ns, and the error is about 120 µs at the kernel's highest rate. |

During a slew of over 5%, the two timebases disagree, so the node takes quorum rounds until it ends. `maxslewrate` now avoids only that.

The first start after the upgrade from 0.4.0 sees the counter jump by the sum of the machine's past corrections. That is one faulty timebase, which the protocol tolerates, so no code handles it.

The SDK's `caller_nanos` [followed later](../bugs/caller-clock-is-slewed.md).

## A precise chrony

chrony truncates `maxerror` to microseconds, so with a good reference clock it writes 0, as systemd-timesyncd and phc2sys always do. The witness refused it. By their sources,
systemd-timesyncd sets `STA_PLL` except directly after a step, and phc2sys never writes `esterror`. The witness therefore accepts 0 once it has seen an update between two readings
that have no `STA_PLL`, an `esterror` of at most 10 µs and an age of at most 20 s. phc2sys that takes over from such a daemon without a reboot is mistaken for chrony. No real daemon was run.
