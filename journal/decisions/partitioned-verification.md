# Verifying 30M grants in bounded memory

## Problem

The generator kept its whole history in the heap, and the checker built one model of all grants. Both grow with the run, and `global` has
ten times the grants of `polaris` and about twenty times its checks.

## Options

| Option | Assessment |
|---|---|
| Verify a sample of the answers | One wrong answer voids a run, so every answer has to be verified. |
| Verify during the run | It takes the generator's CPU, and a write of unknown outcome is resolved only afterwards. Not tried. |
| A more compact model | It gains a constant factor, and changes the checker on which the simulator depends. Not tried. |
| **Partitions (chosen)** | Each generator process already has grants of its own. |

Each process moves its compressed blocks to a file every 100 ms. A first pass over all files builds the frontier and the floors, which have one
element per log entry. A second pass models the partitions, at most 4M writes at a time, and holds each to that common frontier.
A response to one process therefore still exposes a later stale answer to another.

The checker no longer notices directly if two writes of different partitions return one grant ID. The simulator and the fault tests have one partition.

## Result

One partition of 1M `global` grants and 2M checks, recorded from the tests' in-memory target, has 192 MiB. Passing it to `bench verify` 30 times gives
30M writes and 60M checks. That peaked at **5.4 GiB** of anonymous memory, beside the mapped files, and took 552 s on four cores that other work shared.
The copies share their log indexes, so a real run has a larger frontier, by 40 bytes per log entry. No real run of that size has been verified.
The largest, from twelve generators, had 1M writes and 19M checks, and took 13 s on eight cores.
