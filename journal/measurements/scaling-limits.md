# Where the design stops scaling

Every replica holds all grants and applies all writes, and every write waits for every lease holder. That makes a check
local, and sets each limit below. The inputs are measured ([real-machines](real-machines.md),
[check-replicas](../decisions/check-replicas.md)); the limits are extrapolated.

## Grants: start-up binds before memory

| | Measured at 30M | Per grant | Limit |
|---|---|---|---|
| Memory | 5.0 GiB at the peak | 180 B | 190M grants in 32 GiB |
| Disk | 5.0 to 5.6 GiB, up to twice that during a transfer | 200 B | |
| Start-up on 8 cores | 20 s | 0.7 µs | 15M grants in 10 s; 67 s at 100M |
| Rejoin, until ready | 75 s | 2.5 µs | 4 minutes at 100M |

Before the index was built on all cores and an image replaced it in place ([restart](../decisions/restart.md)), start-up took 71 to 81 s, a rejoin 172 s, and its peak 9.5 GiB.

A rejoin must also outrun the log. At an estimated 250 B per write, 4,000 writes/s are 1 MB/s. The retained log is 16 B per grant and a
rejoin takes 2.5 µs per grant, so the size of the state cancels: a rejoin succeeds below 16 B / 2.5 µs = 6.4 MB/s, about
25,000 writes/s. The fixed 64 MiB that came first failed at 4,000.

Next: store the check index as an image that is mapped at start-up, and let a transfer pin the log that follows it.

## Writes: one apply thread and one window

Loading ran at 29,000 grants/s on 8-core machines and at 9,000 to 22,000 on 2-core ones. Apply is one thread, and the
sequencer admits at most 6,000 writes between sequencing and release: at 150 ms that is 40,000/s whatever the hardware. Adding machines
adds no write capacity. With `polaris` lifetimes, 400 writes/s keep 3M grants live, so 20,000/s would keep 150M: the limits of
writes and of memory arrive together, at about 50 times `polaris`.

Next: shard by resource prefix into independent clusters. A delegation chain stays within its root's prefix, so checks and
revokes touch one shard. `revoke-subject` must reach all shards, and acknowledges when the last has.

## Machines: stalls bind before messages

Messages. A check replica costs a voter 64 packets/s for lease rounds, and the leader 144 with Raft's heartbeats. It costs its
relay about 400 more at 400 writes/s. At the limit of 256 nodes in three sites, that is 16,000 packets/s for each voter,
36,000 for the leader and 50,000 for a relay. That is a fraction of a core on a real network interface, and several times what
the test machines' tunnels carry. The log crosses to a site once for each voter and once for all check replicas.

Tail. A revoke takes as long as the slowest of N holders. For its p99 to hold, each holder must keep its
(1 - 0.01/N) quantile: p99.97 at 32 machines, and p99.996 at 256. On shared 2-core machines that made it 1.6 times as long at 32 as at 5.

Stalls. A holder that dies or pauses stops all writes for 0.9 s. With f such events per machine and second, a share of
0.9 N f of the writes stall, and p99 is lost at 1%:

| Unplanned pause or crash, per machine | Machines at which 1% of writes stall |
|---|---|
| One an hour | 40 |
| One a day | 960 |

A graceful stop returns its leases and does not count. So on shared virtual machines the limit is a few dozen holders. At
the measured 410,000 checks/s each, 32 answer 13M checks/s, 330 times `polaris`.

Next: run further replicas with `disable_leases`. They hold up no write, and each check costs a round trip to a majority.
Beyond that, a relay could hold one lease for its site and grant shorter ones from it. A dead replica would then stall writes
for that shorter lease only, and voters would exchange rounds with three relays instead of N replicas.

## Distance

A write waits for the round trip to the farthest holder, so one replica on another continent adds its distance to every
revoke. A holder uses a lease for 400 ms from sending its request, and rounds go out every 50 ms. A replica more than about
350 ms from a majority therefore has no lease, and its clock interval would exceed 500 ms soon after.
