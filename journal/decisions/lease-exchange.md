# The boundary of the lease exchange

The code that runs lease rounds and reports progress was a struct in package `protocol` with pointers to the whole node and to its Raft member. It read many of their fields and methods,
and wrote to the clock tracker and the link table. A reader could not tell what a release depends on, and nothing kept a change from adding another dependency.

| Option | Result |
|---|---|
| An interface with one method for each thing that it read | Not built. It would list the same dependencies, and remove none. |
| Return each call's messages in a slice, like Raft's `Ready` | Not built. A returned lease must wait for the subleases, which outlive the Raft ID, so the caller would have to sort the output again. |
| Arguments in, three effects out, as in package `recovery` | Chosen. It is package `exchange`, so the compiler enforces the boundary. |

Most dependencies were not about leases. Rounds also carry the hints for elections, clock evidence and log positions, and `protocol/leases.go` now adds and reads those.
The table of peers is still shared, because the timing of reports needs its round trips. No answer depends on that table.

## How the behavior was compared

The simulator's usual trace has only log lines, which would hide a changed report. For the comparison it also printed the time, the two nodes and a checksum of every message.
The traces of 400 plain seeds and 100 with agents were identical before and after the change. After a merge with the reports of a bulk load, so were those of 250 seeds.
