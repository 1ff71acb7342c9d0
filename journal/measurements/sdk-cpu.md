# The SDK's processor time per check

## Problem

A check costs the SDK 1 µs when a message carries hundreds, and 60 to 115 µs when it travels alone. The second figure is most of a forwarding agent's cost.

## Roofline

A single check needs one write, one read that succeeds, one that finds the socket empty, and the wake-up of a thread. A program that does only that, on the same TLS
connections with a message that it has encoded in advance, took 64, 71 and 59 µs a check. In a profile of the SDK, the write was 25% of the time, Go's scheduler 24% and the reads 9%.
A write on loopback includes the receiver's TCP stack. Encoding and routing are within the 1 µs, so only fewer wake-ups or fewer messages can gain much.

## Options

The program and the machine are those of [sdk-overload](../decisions/sdk-overload.md). The figures are the whole process's time per check in µs, with its pacer, in three alternating
runs. Each row adds its change to the row above.

| Change | One client, 8,000/s | One blocking caller | 64 blocking callers | 200 clients, 8,000/s in all |
|---|---|---|---|---|
| None | 62, 56, 65 | 112, 112, 116 | 7.9, 7.1, 10.6 | 77, 83, 93 |
| **Socket calls that do not [wake the monitor thread](cpu-per-check.md)** | 35, 30, 48 | 86, 70, 234 | 5.9, 5.9, 7.9 | Not run |
| **The receiver sends a held message, instead of a new goroutine** | 25, 27, 35 | 81, 80, 100 | 5.6, 6.6, 8.0 | 72, 75, 69 |

The run with 234 µs had a fifth of the others' throughput; the cause was not found. The last column has the shape of the roofline's program, and is now 11% above it.

**Wrong guess: the timers matter.** Each single check resets the watchdog twice. Leaving it running on a busy stream, and reusing the flush timer, gave 50 µs against 40 in one
run, and was not kept.

Two allocations remain for a single check, and one for a check in a large message. One is the grant's ID in the `Decision`. The roofline's program has the other too.
