# Recovery of a large state under writes

## Problem

At 10.5M grants on two cores, a replica needed 16 s after a kill and 40 to 54 s after an empty disk. The targets were a fifth and a third of that.
A rejoin also had to outrun the log's tail of 16 bytes a grant, or start again. That limited it to an estimated 14,000 writes/s.

## Roofline

The state has 2.0 GB, and its index 1.5 GB. By estimates from a profile, a rebuild must read and decompress the grants (2.3 s of CPU), iterate over and decode them (2.5 s), write their
blocks into new pages (2.5 s) and enter them into the tables (5 s, mostly cache misses). Those 12 s take 6 s on two cores. On eight cores the slowest
stage with one writer sets the bound, 2 to 3 s. **A rebuild therefore cannot reach 3.2 s on two cores**, and at best comes near it on eight.
A transfer is bound by the export limit, and by one TCP window for each round trip: at most 4 MiB in 170 ms, or 25 MB/s.

## The log is pinned

| Option | Verdict |
|---|---|
| A longer tail | Costs every replica disk space and start time, and a slow link still exceeds it. |
| The source pins its log, and sends the entries after the image | Raft continues from the leader's log, which can be gone by then. |
| A message that requests a pin | Works, but is a new message for what every voter already knows. |
| **Each voter retains the log after the lowest applied index that a running peer has reported** | Chosen. |

A receiver keeps sending probes or lease rounds, and reports no new index, so the pin lasts through the download, the build, the catch-up and a change of the leader.
It ends 5 s after the last message. It is limited to eight tails, and is void while less than twice the disk reserve is free.
`TestRejoinNeedsOneImageAlthoughWritesExceedTheTailDuringItsInstallation` needs a second image without the pin.

The pin first applied to the simulator's tiny log too. A scenario that needs an image then got entries, so only the tests of the pin enlarge that log.

## The transfer

- **The nearest site.** Sources in other sites were tried in the order of their names. A node without a Raft ID has no lease rounds to time, so it times its recovery probes, to 25 ms.
- **Stripes.** `SO_SNDBUF` is capped by a far lower limit of the host, and turns off the kernel's tuning. After 8 MiB, a receiver instead opens one connection for each 25 ms of its round trip.
  Version 0.4.0 refuses them, and the transfer continues on one.
- **The index is built while the image arrives.** The source announces its tables as empty files, which earlier versions accept, and sends those with grants early.
  The receiver opens the directory read-only, through a file system whose `Open` waits for the table. The digest covers the bytes that entered the index, and is compared before the image is used.
  A receiver that holds 100,000 grants or more still builds afterwards, because two indexes would double its memory.
- **The export limit** is doubled, and the added half yields to other threads. I first yielded after every chunk, and left the source's verification yielding once the files were sent.
  On busy cores each yield gives up a time slice: a transfer within a site took 41 s instead of 16, and 70 s under load.
- **A busy source made transfers fail.** The receiver gives up after 30 s without data, and the source sent none while it finished its verification. It now repeats a small file as it advances.
  My first version of that stayed in the connection's buffer, and a transfer on saturated cores failed as before.

## The start

A profile had 29 s of CPU. Half was Pebble's, because the grants were scanned once for the digest and once for the index. The block cache's bookkeeping and its garbage took 6 s of that.
One scan now serves both. It uses the read-only database of the inspection, which has a cache of 1 MiB and runs no compaction. That profile has 19 s.

The expiry queue has its own stage, and the stages issue their prefetches together. I could not measure a gain from either on this machine. Ranges of 128 KiB instead of 512 cost more CPU, and fewer loaders saved none.

**Not built: an image of the index.** Only that could reach the target on two cores. The state's digest would show that an image is of the right state, but not that its memory was intact
when it was saved, which is the [bug that removed it](../bugs/checkpoint-keeps-damage.md). Comparing its contents is slower than a rebuild.

## Results

A cluster of five with 10.5M grants, without load, with its data in `tmpfs` and round trips of 85, 170 and 230 ms. The versions alternated three times. Other work shared two of the four cores, at a load average of 48 to 79,
so the CPU time is the steadier figure. "Before" already has the pin, the choice of the source and the smaller cache below. After each start, 792 checks matched those of another replica.

| Until ready | Before, s | After, s | CPU before, s | CPU after, s |
|---|---|---|---|---|
| Kill, two cores | 30.9, 13.9, 16.8 | 9.1, 11.3, 11.0 | 26, 24, 28 | 15, 18, 17 |
| Kill, four shared cores | 15.0, 9.6, 12.7 | 16.4, 8.6, 10.2 | 26, 24, 31 | 18, 20, 21 |
| Empty disk, two cores, source 170 ms away | 65.4, 38.0, 39.1 | 18.8, 19.7, 19.3 | 31, 32, 35 | 23, 24, 22 |
| The same with a source in the site, before stripes existed | 27.5 (one run) | 16.4, 16.5, 22.4 | 32 | 23, 24, 26 |

The receiver's two cores now bind a rejoin. The delay proxy limits a connection to 98 MB/s at 170 ms, so it understates what stripes gain on a real link. Both targets are missed.

At 2,000 writes/s and 2,000 checks/s, the five replicas and the generator saturated the four cores. A rejoin then took 99 s and one image, 13% of the checks were late, and `bench` found no wrong answer.
Not run: 30M grants, 25,000 writes/s, eight cores, a real link, and the effect of an export on the checks of a source with cores of its own.

## Memory

The peak RSS of `polaris` had risen from 1,059 to 1,275 MiB. Pebble's memtables and cache were sized from `GOMAXPROCS`, which a replica raises to 6 on two cores. They had 272 MiB instead of the intended 112,
and of 80 before. They now follow the number of cores.

| Peak RSS, one run each, MiB | Before | After |
|---|---|---|
| Three replicas sized for two cores, after a load of 3M grants | 1,164, 1,152, 1,162 | 1,025, 988, 977 |
| The same after 45 s (before) and 80 s (after) at 1,200 writes/s | 1,170, 1,225, 1,165 | 1,032, 990, 995 |
| A short `polaris` of 500,000 grants | 616 to 680 | 624 to 641 |
| `BenchmarkChurn`, which reads few old grants | 952 | 895 |

Only the last row isolates this change. There, ten simulated minutes took 10 s of CPU before and 14 s after.
