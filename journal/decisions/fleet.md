# A fleet of 50,000 hosts

## Problem

Each SDK client connects to the four replicas of its site and to one of each other site. With 50,000 hosts on two sites, a replica therefore has
25,000 local and 6,250 remote connections, and it admitted 20,000. Most hosts send five checks a second, so what a client does between its checks
counts as much as the checks. The generator had hidden a part of that, because it turned discovery off. In `global` it now leaves it on.

## What a quiet client costs

`TestQuietClientCostsLittle` runs one client for 300 s of fake time, with five checks a second and four replicas in its site. Three runs each:

| | Heartbeats | Status calls | gRPC handshakes |
|---|---|---|---|
| Before | 1,956 to 1,965 | 14 to 16 | 10 to 11 |
| Now | 189 to 222 | 1 | 1 |

For 50,000 hosts that is 35,000 heartbeats a second instead of 327,000, and no handshake after the start instead of about 1,700 a second.
The heartbeats' gain comes from the intervals, and that of the other two columns from the digest.

**Heartbeats.** A stream that had a check in the last minute sent one after 500 ms of silence. Only two cases need that: a replica that relies on
the caller's clock, and one that is avoided as slow and has no other samples. All other streams of the own site now wait 2 s, and standbys 10 s while the own
site works. A frozen replica is found by the hedge of the next check instead. A recovering replica was probed four times a second by every client, which is
125,000 messages a second while it loads its state. That interval now doubles up to 2 s while another replica of the site works.

**Discovery.** Each minute a client fetched one status for the nodes, and two on new connections for the retired keys.

| Option | Assessment |
|---|---|
| Poll less often | It lengthens the 90 s for which a client trusts a replaced machine. |
| Send the lists on the stream | The check process would need data of unbounded size in its shared page. |
| **A 16-byte digest in the answer to a heartbeat (chosen)** | The client computes the digest of its own status, and fetches another only if a replica's differs. Two sites must agree, so replaced machines cannot confirm each other. |

A client without standbys, or one whose replicas send no digest, polls as before. The first status used `GetStatus` with its hedges. On separate
machines that appears to have left up to 12.5 connections per host instead of 7, so it now asks one working replica, on a connection that it closes.

**Standbys.** A client replaced each unreachable standby by another replica of that site, and kept redialing all of them every 2 s. After the loss and return of a site,
each of its replicas would have had 33,000 remote connections instead of 8,300. While its own site works, a client now dials at most two replicas of another site, every 10 s.

The clients of a site that is cut off still dial every replica, because any of them could be the one that works. They [kept all those connections](../measurements/global-on-separate-machines.md#the-loss-of-the-busiest-site).
Now the first answer from a site cancels the attempts at all but one other of its replicas, and a client whose own site works closes all standbys of a site but one.
I first kept a random one. After a restart of one of two replicas, that left it a quarter of the standbys in a test with 40 clients. Keeping the oldest restores the initial, even distribution.

## Connections

An idle direct stream has no goroutine. At 6,250 connections the check process had 86 MB of live heap, or **13 KB each**: 3.5 KB are TLS buffers, 2.6 KB the parsed
certificate and 1.5 KB the keys. That makes 420 MB for 31,250, so I left it. The limit is now one connection per 256 KiB of memory, from 20,000 to 100,000.
The check process had also reserved descriptors for files and a second port that it does not have, which left it 7,952 of 20,000. It now gets 19,488.

Connecting each client to only two replicas of its site would save 40% of the connections. It was not built, because a client whose two replicas
freeze together would need a handshake or another continent.

**Lending cost grew with the connections.** A [lent loop](confirmation.md) was added to the first loop's epoll instance each time. For such a nested instance
the kernel searches all its sockets for a cycle. On separate machines `epoll_ctl` took 14% of the check process with 3,000 connections. The loop now stays
registered, and only its events are switched. In a profile with 12,000 connections and half the checks, the call took 0.5%.

## Session resumption was not built

The server's CPU time per handshake, with P-256 certificates and the verification of the client's chain, in three runs of 1,000 on a busy VM:

| Handshake | µs |
|---|---|
| Full | 695 to 758 |
| Resumed | 577 to 601 |
| Full, without the post-quantum key exchange | 518 to 631 |

Resumption saves a fifth, because the key exchange and the chain remain. It also misses both surges that matter: a new host has no ticket, and a restarted replica has
lost its ticket keys. 17,000 hosts make 102,000 handshakes while a site is lost, which over 10 s is about one core on each of eight replicas. Handshakes already
run outside the event loops, under admission control. Caching verified chains would gain only in the generator, whose hosts share a certificate.

## A surge still delays established callers by a few milliseconds

One replica on two cores answered 4,000 checks/s over 200 connections, while a second generator opened 6,250 connections at about 850 a second. Per core that is
2.7 times the surge of `global`. No check failed. The table has the median one-second p99 during the surge, for each run. Without a surge it was 0.5 to 2 ms. The VM was busy, and the variants alternated.

| Variant | p99, ms |
|---|---|
| As released | 4.5 to 8.1 in eight runs, and 20 in one whose generator was late |
| `GOGC=off`. I suspected the handshakes' garbage. | 3.6, 6.1 |
| At most one handshake per two cores computes at a time | 3.7 to 3.9 in four |
| `sched_yield` after each step of a handshake | 2.7 to 5.1 in four |
| Both | 2.7 to 5.6 in four |

The delays cluster around the kernel's tick of 4 ms, so I infer that a loop waits for a core on which handshakes follow each other without a pause. Neither change was kept.
Each gains under 2 ms, and I did not test what it costs on saturated cores, where a yield forfeits a time slice and a second queue bypasses the fair one.

## Spreading the load

Checks need no new mechanism. A client draws a replica of its site for each check, and avoids one that is twice as slow, so the load follows capacity and
spreads again as soon as a replica returns. On separate machines with the no-op server, the replica whose host stole the least received three times the packets of the one whose host stole the most.

An agent's feed stayed with whichever parent it had failed over to, so after a rolling restart the last parent had none. Each client now ranks the replicas in
a random order of its own, uses the first that works, and moves back once a better one has worked for 15 to 45 s. Only the feeds that belong to the returning replica move.
The delay doubles with each feed that the replica has had, so one that answers checks but refuses feeds causes few moves.
