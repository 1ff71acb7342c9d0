# Comparison with SpiceDB, OpenFGA and OPA

Two questions: does grantd give the answers of the relationship databases at 20 times their throughput, and does its agent beat OPA as a sidecar?

| Target | Measured, as a ratio of medians | Met |
|---|---|---|
| Equal answers | No difference in any answer that was compared | Yes |
| 20 times the throughput of SpiceDB, fully consistent | 66 times for single checks; 43 times by CPU time | Yes |
| 20 times that of OpenFGA | 100 times; 71 times by CPU time | Yes |
| Half of OPA's p99 at 2,000/s | 0.63 of the default store's, 0.43 of the read-optimized store's. The ranges overlap. | Not shown |
| 50 times below OPA's p99 at 8,000/s | 327 times below the default store's, 16 times below the read-optimized store's | Only against the default store, in two runs of three |
| A tenth of OPA's memory | Peak RSS is 1/6.2 of the default store's, 1/11.2 of the read-optimized store's | Only against the read-optimized store |

Against neither configuration of OPA does the agent meet all three targets.

## Method

| | |
|---|---|
| Versions | grantd d260a6f, SpiceDB 1.56.2, OpenFGA 1.23.1 and OPA 1.22.4, built from their Go modules with Go 1.26.8; Debian's PostgreSQL 15.18 |
| Machine | One VM with 32 AMD EPYC cores, **busy with other work**: the load average was 20 to 320. Pinning did not keep that work off the pinned cores. |
| Cores | Two for the system under test, two for the driver. The systems alternate, three runs each. |
| Driver | One program for all systems, which is not in the repository. It replays prepared JSON bodies over persistent HTTP/1.1 connections. |
| Data | Exported from the generator of `grantd bench`, with lifetimes of 12 hours. 512 grants are revoked in grantd, and absent from the peers. |
| Checks | 400,000 from the same generator: Zipf-distributed, 80% allowed. Revoked grants also fill the share of the expired ones. The runs start 0, 30% and 60% into the list. |
| Answers | Each is compared with a naive reference evaluation of the exported data. Agreement with it implies that the systems agree. |
| Writes | None during a run, so this says nothing about staleness or checks that race a write. |
| CPU time | User and system time of all processes of a system, from `/proc`, divided by the completed checks |

Telemetry, version checks and request logs were off. grantd's replica used mutual TLS, and the peers no TLS.

## SpiceDB and OpenFGA

The data is `teams` at **a tenth of its size**: 300,000 grants, 12,800 subjects and 2,000 groups nested 8 deep, or 736,407 tuples. Loading took 47 s in grantd,
28 s in SpiceDB and 62 s in OpenFGA, unpinned. A peer shares its two cores with PostgreSQL. **All five** replicas of grantd, their witnesses and the delay proxy
share the same two cores, and one replica gets the checks.

The schemas are the cheapest ones that keep the nested groups. SpiceDB's:

```
definition user {}
definition group { relation member: user | group#member }
definition resource {
  relation read: user | group#member
  relation write: user | group#member
  relation list: user | group#member
  relation delete: user | group#member
}
```

OpenFGA's, which was submitted in its JSON form:

```
model
  schema 1.1
type user
type group
  relations
    define member: [user, group#member]
type resource
  relations
    define read: [user, group#member]
    define write: [user, group#member]
    define list: [user, group#member]
    define delete: [user, group#member]
```

The peers thus do less than grantd. Action sets and `*` segments are expanded at load time, a check below `/**` names the subtree's root, a delegation is a
plain tuple, and nothing expires.

SpiceDB gets `fullyConsistent` requests and a 2 GiB dispatch cache. OpenFGA gets `HIGHER_CONSISTENCY`, a fixed model ID, up to 60 database connections and a
30 s request timeout. Both run with `GOGC=400` and no metrics endpoint. PostgreSQL has `shared_buffers=4GB`, `work_mem=32MB`, `random_page_cost=1.1` and
`jit=off`, and ran `VACUUM ANALYZE` after the load.

### Results

Closed loop, 8 s after 2 s of warm-up. Single checks use 128 connections, and batches of 50 use 16. Each cell lists the three runs.

| Calls | System | Checks/s | CPU per check, µs | Cores used |
|---|---|---|---|---|
| Single | grantd | 39,896; 37,080; 38,453 | 48.5; 52.9; 51.2 | 1.93 to 1.97 |
| | SpiceDB | 557; 635; 581 | 2,306; 2,058; 2,218 | 1.28 to 1.30 |
| | OpenFGA | 384; 359; 478 | 3,640; 3,753; 2,854 | 1.34 to 1.39 |
| Batches | grantd | 327,937; 323,462; 290,868 | 6.0; 6.0; 6.7 | 1.96 to 1.98 |
| | SpiceDB | 962; 712; 1,150 | 1,405; 1,830; 1,207 | 1.30 to 1.38 |
| | OpenFGA | 506; 550; 531 | 2,822; 2,609; 2,656 | 1.41 to 1.43 |

The peers obtained less of the two cores than grantd, so **CPU time is the fairer ratio**: 43 and 71 for single checks, 234 and 443 for batches.
Their JSON passes through a gateway to gRPC, and native gRPC was not measured. Batches amortize most of that cost, and grantd's worst run of single checks
still takes 23 times less CPU than the peers' best run of batches.

With a further minute of batches for each peer, 10.7M answers of grantd, 93,086 of SpiceDB and 48,135 of OpenFGA were compared, repeats included.
None differed and none failed. Only grantd answered the whole list.

### Tuning

One run of 3 s each, as CPU per check in µs. The guess was that a few connections would saturate two cores. Both peers got cheaper with more, and no option
helped, so the results use the default engines. The higher concurrency of the results gained nothing further: against the best figures here, grantd's
ratios for single checks are 36 and 64.

| Setting | SpiceDB | OpenFGA |
|---|---|---|
| Single checks on 4; 16; 64 connections | 3,935; 2,376; 1,832 | 4,737; 5,068; 3,286 |
| Batches on 2; 8 connections | 1,743; 1,276 | 3,254; 2,318 |
| Prepared statements (`cache_statement`): single on 16; batches on 2 | 2,750; 1,717 | |
| `--experimental-query-plan check`: single on 16 | 40,610 | |
| `enable-check-optimizations`: single on 16 | | 5,522 |
| `weighted_graph_check`: single on 16; batches on 2 | | Stalled, and 3 checks reached the timeout; 6,277 |

## OPA as a sidecar

The data is `polaris` at its full size, 3M grants. `grantd dev agent web --site a --scope '**'` and OPA each have two cores, `GOMAXPROCS=2` and a Unix socket.
The agent's figures include its witness, but not the cluster, which ran on other cores. The sidecars, the cluster and the driver had a raised scheduling
priority (autogroup nice -15). OPA ran with its default store, and with `--optimize-store-for-read-speed`. Its policy is one keyed lookup, and the caller again
names a subtree's root:

```rego
package access

default allow := false

allow if {
	grant := data.grants[input.subject][input.resource]
	grant.actions[_] in {input.action, "*"}
	time.now_ns() < grant.expires_at
}
```

Open loop with Poisson arrivals over 64 connections, 15 s after 1 s of warm-up. Latency counts from the scheduled send.

| Checks/s | System | p50, ms | p99, ms | CPU per check, µs |
|---|---|---|---|---|
| 2,000 | Agent | 0.35; 0.36; 0.45 | 2.01; 2.48; 3.05 | 170; 161; 187 |
| | OPA | 0.66; 0.60; 0.66 | 3.94; 4.95; 2.68 | 416; 494; 414 |
| | OPA, read-optimized | 0.66; 0.64; 0.65 | 5.76; 2.84; 12.8 | 387; 399; 561 |
| 8,000 | Agent | 0.30; 0.30; 0.33 | 2.94; 1.27; 1.91 | 96; 97; 102 |
| | OPA | 21.6; 1.35; 0.98 | 808; 624; 34.0 | 197; 195; 190 |
| | OPA, read-optimized | 2.12; 1.30; 0.76 | 49.0; 29.8; 18.1 | 169; 161; 163 |

| System | Peak RSS, MiB | RSS after the last run, MiB |
|---|---|---|
| Agent + witness | 712 + 49 | 511 + 45 |
| OPA | 4,700 | 4,700 |
| OPA, read-optimized | 8,522 | 8,229 |

Each system gave about 480,000 answers, none wrong and none failed. The agent answered 99.94% of its checks locally; the rest had `no_sublease`.

The CPU time and the memory repeat well: the agent takes 40% to 60% of OPA's CPU. **The tails do not.** The agent's median p99 is lower at 8,000/s than at
2,000/s, so the machine's other work sets it. Trials of 2 to 3 s at a load average under 40 gave a p99 of 0.78 ms for the agent and 1.41 ms for OPA at 2,000/s,
which also misses half, and 0.84 ms for the agent at 8,000/s. At that rate OPA uses 1.3 to 1.6 of its two cores and the agent 0.8, so contention hurts OPA
more, and the ratio of 327 probably overstates what an idle machine would show.
