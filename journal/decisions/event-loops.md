# Event loops

## Problem

Each connection had a goroutine, and each message took admission's mutex four times. A decision takes about 1 µs, but a check cost a replica
120 µs, and its tail followed whatever else ran in Go's scheduler. During a collection every connection's goroutine assisted the collector,
because `crypto/tls` allocates on each read.

## Design

A connection is a state machine, and a loop for each core drives them with epoll. These choices were made by reasoning, unless they have a number.

| Question | Chosen | Rejected |
|---|---|---|
| Level or edge trigger | Edge, with the loop's own queues | With a level trigger, each poll returns all of a flooding caller's connections again. |
| When is a socket empty? | After a short read | A second read that finds nothing is a third of the socket calls. |
| Fairness | Turns of 100 µs for each caller, with a poll between them. A turn that overruns is a debt. | Turns for each connection give a caller with 4,000 of them 4,000 shares. |
| A check that must wait | A pending batch of at most 64 checks, which a notification posts back to its connection | A goroutine for each wait is two more hand-offs for every check of a forwarding agent. |
| Large frames, new certificates, errors | The socket returns to Go's poller, ordinary blocking code handles the case, and the socket comes back | Each would be further states, with their own timeouts. |
| Go's poller | The loop duplicates the descriptor and closes the original | A socket in both pollers wakes a second thread for each packet. |
| Clock readings | Two for each slice of checks | One pair for all connections of a wake-up would save about 0.1 µs of 60, and hold the first answer until the last decision. |

The review of the design suggested the last row's alternative. At 8,000 checks/s on two loops, most wake-ups find one connection.

A stream is now decoded a slice at a time, so a caller that has used up its memory loses only the checks that would wait. Before, the whole message was shed.

## How a loop waits

A loop can wait in an ordinary system call, which gives up its Go processor, or in a raw one, which keeps it. CPU per check at site c in µs, 8,000 checks/s
over 1,000 connections and 400 writes/s, 100,000 grants, one run of 15 to 20 s each:

| Machine, workload | Goroutines (eba8a79) | Ordinary call | **Raw call** | Raw call on a locked thread with a 100 µs slice |
|---|---|---|---|---|
| First 8-core VM, `polaris` | 96 | 95 | 88 | |
| Second 8-core VM, `polaris` | 91 | 84 | 77 | 84 |
| 32-core VM, `storm` | | 138 | 126 | 123 |

The loops alone thus save 1 to 7 µs, and the raw call another 7 to 12. The latencies of these runs are useless. The 8-core machines could not sustain
a whole cluster, and a third one failed most of its checks with every variant. The 32-core one had 4 to 15% of steal.

**Wrong guess: give the processor up after 5 ms without an event.** Each ordinary call wakes Go's monitor thread, which then polls every 20 µs. A check process that
got only heartbeats used 70 to 80 ms/s on 8 cores. A loop now keeps its processor for a second, and the first loop permanently. That is not free either: the runtime
interrupts each such loop about 40 times a second, for about 7 ms/s. A check process with no connection uses 17 ms/s, and one with 16 loops that all get heartbeats 115.

## The roofline

A profile of the check process at 8,000 checks/s, which used 61 µs a check on a busy VM:

| Part | Share |
|---|---|
| `sendto`. On loopback it includes the receiver's TCP processing, and the interrupt that wakes its virtual CPU. | 37% |
| `epoll_pwait`, nearly all of it the switch back from the idle task | 21% |
| `recvfrom`, and entering and leaving the kernel | 10% |
| TLS | 8% |
| The view, the clocks, the caller's rights and the decision | 8% |
| The loop, framing, codec and metrics | The rest |

Two thirds are the kernel's cost of one wake-up and one packet for each check. User code can take perhaps a tenth off. Only fewer wake-ups can halve it:
one loop at low load did that at the [agent](unary-grpc.md), from 114 to 84 µs. At a replica it [saved only a tenth](../measurements/halving-cpu.md).

## Two faults of the JSON path

- An empty line between two checks reached net/http as the start of a new connection, which refused it. The state machine now skips it.
- net/http cancels a request when its client closes its own direction, and a canceled wait was reported as `NO_QUORUM`. HTTP/1 calls now ignore that signal, and
  a canceled wait has its own error. The first version of this also dropped the agent's `--timeout`, which a process test found.
