# The sessions' watches kept the replicas saturated after a fault

Found by an independent model tester of load.

- **Symptom.** After a partition of 5 s, 1,800 sessions kept all five replicas at 190% of a core.
- **Cause.** A watch that was silent for 400 ms was reopened at once, and read the missed changes from the store. Those reads made the other watches silent.
- **Fix.** Failures in a row double the wait and add to the tolerated silence, up to 4 s. A client with one query reopens without a cursor and checks once. Sessions poll meanwhile, so a revoke is not noticed later.
- **Cost.** A watch reopens up to 4 s later.
- **Test.** `TestSessionBacksOffFromWatchesThatFallSilent`

## Recovery at the full load

Five 2-core replicas on 20 cores of a shared machine served 40,000 checks/s from 15 clients, 400 writes/s, and 2,100 sessions with a client each, of which 30 a second were revoked.
Each fault lasted 5 s. A sample of 5 s began 12 s after all nodes were ready. Each column is one run, with every answer verified.
A cell has the failed checks from the fault to the sample, and then the sample's failed checks, mean share of a core, and median of each second's slowest write.

| Fault | `continuous`, 3M grants | `may-freeze` with `independent_callers`, 3M | `may-freeze` alone, 100,000 |
|---|---|---|---|
| None yet | 0; 0; 85%; 197 ms | 0; 0; 85%; 223 ms | 0; 0; 87%; 226 ms |
| Leader killed | 38; 0; 73%; 282 ms | 1; 0; 75%; 224 ms | 18; 0; 88%; 257 ms |
| Leader paused | 69; 1; 69%; 311 ms | 7; 0; 83%; 240 ms | 8,305; 0; 88%; 237 ms |
| b1 cut off | 3; 0; 77%; 252 ms | 5; 0; 86%; 253 ms | 19,139; 0; 96%; 281 ms |
| Site a cut off | 79,833; 0; 93%; 254 ms | 63; 0; 90%; 252 ms | 114,625; 1; 94%; 276 ms |
| Site b cut off | 8; 0; 76%; 299 ms | 2,888; 0; 95%; 295 ms | 198,034; 0; 97%; 289 ms |
| Site c cut off | 87; 1; 72%; 252 ms | 6; 0; 100%; 305 ms | 24,920; 120; 96%; 261 ms |

The tester's script passes too, with 86% before and 92% after. No run without faults was made, so the drift of the second column is unexplained.
So is the burst of the first column at site a, in which the three connected voters reported `NO_QUORUM` for about 2 s. At 3M grants, the killed replica took [42 and 44 s](slow-restart-under-load.md) to become ready, and in the first case used a sixth of a core for most of it.
Some [sessions ended late](session-without-standby-ends-late.md).

In one run each of `bench --grants 100000 --duration 20s`, with and without `--may-freeze` and its sync leases, no check failed.
The worst site's revokes had a median of 150 against 116 ms, and a p99 of 180 against 143. For grants those were 188 against 116, and 223 against 145.
