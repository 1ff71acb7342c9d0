# Withholding leases from a node that stalls writes

## Problem

A holder that fails stalls every write until its leases end, so a node that fails repeatedly must not keep getting them. The first rule withheld them for 2 s after the second
stall, doubled that up to 30 s, and forgot the node 20 s after its last back-off. A holder also lost its leases as soon as it lagged by 300 ms.

On [separate machines](../measurements/real-machines.md) that turned brief faults into long ones. A site that was cut off every 18 s had no leases 13 s after a heal, and its next loss made 905 checks late.
In a bulk load, peaks of lag left one replica without a lease for half of the time. Its checks then took quorum rounds, which need more CPU and wait for its apply.

## Options

| Option | Result |
|---|---|
| A lower maximum | Rejected by reasoning. A link that keeps flapping would stall writes once in each back-off, and so more often. |
| A budget of stalled time for each node | Rejected by reasoning. It too grants a lease to a node that is visibly still failing, and withholds one from a node that has healed. |
| **Count the back-off only while the node is healthy** | Chosen. A node without a lease still sends a request every 50 ms with its applied index, so the grantor sees whether a lease would have failed. |

The back-off now doubles from 2 s to 8 s, and 10 s of health reset it. Silence is measured in log progress, so a grantor that is itself cut off restarts no other node's back-off.
The price is that a node which fails every 11 s stalls writes each time. That took a period of 20 s before.

## Brief lag

Under `may-freeze`, a silent holder may stall writes for 800 ms, but one that was alive and slow lost its lease after 300. It may now lag for the other 500 ms too. Simply raising the limit would let
a slow disk add 700 ms to every write for good, so those 500 ms are a leaky bucket that needs 5 s to empty. Under `continuous` the difference is 10 ms. Such a holder gets the 500 ms only
during a bulk load, in which its lag prolongs no racing check.

## Result

A link that is down for one of every two seconds stalls writes twice in the simulator, however long it flaps. [bulk-pacing](bulk-pacing.md#leases-and-racing-checks-in-a-load) has the effect on a load.
