# `global` on separate machines

## The question

Do the parts of `global` hold together on separate machines, with the loss of the busiest site, beside the no-op server?
One machine of 32 cores cannot run twelve replicas of 8 cores and their callers, and its replicas share a kernel, a clock and a disk.

A packet costs far more on these machines than on a cloud VM, so a first cluster finds the highest rate and host count that the no-op server
and grantd each sustain. A second runs the loss of the busiest site at that size.
