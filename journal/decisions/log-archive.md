# Archive the log, and apply it to the backup

## Problem

A restore lost every write after the backup. `replay-audit` inferred compensating writes from audit records in 2,373 lines, and each
fix left another case: grants and quotas stayed lost, an offboarding missed a renamed user, a name's next holder inherited grants after two
restores, and a retired node key worked until the replay. Anyone who could write a backup file also controlled the restored cluster.

Apply is deterministic, so the committed log needs no inference. Options were compared by reasoning unless a number is given.

## Who writes the archive

| Option | Verdict |
|---|---|
| The write path, before it acknowledges | It would lose nothing, but an outage of the archive would stop revocations. |
| Only a client on another machine | Nothing is archived by default, and the Raft log's 64 MiB bridge only minutes of that client's downtime. |
| Only the voters | The default directory is lost with the cluster. |
| Only the leader | Each change of leader risks a gap. |
| Every voter locally, and `backup follow` on another machine | Chosen. Voters need no coordination, fill each other's gaps, and let the client catch up. |

The archiver does not pin the Raft log, because a failing archive would then fill the disk. It counts what it missed.
It takes only released entries: a founder applies a cold start entry that a later cold start can replace.

## Files

One file for each segment would make 345,600 files a day in the client's directory. Rewriting a growing file would multiply the bytes
written. So a file is an append-only concatenation of signed segments. A reader cannot tell a torn end from a damaged length field, so it
treats both as damage, unless a later file exists.

A first design labelled each segment with a history ID. The archiver can lag behind a change of that ID, and the hash chain already says
more. The reader therefore lists the entries that no file continues, and follows the hashes backward from each. Exactly one must exist and
reach the backup. Choosing a branch by its time was rejected, because the clocks may be what failed.

## A restore is a log entry

A restore used to draw a random hash, which cut the chain: a second restore from the same backup could not use the second cluster's log.
The step is now an entry that only archives contain, and its hash covers the new cluster ID. `Machine.Restore` is thereby a part of
the stable apply rules. Voters that restore the same input also share their history, so none needs another's image.

Lowering the floor keeps the random hash, because its result depends on what each disk has reclaimed.

## Signatures

| Key | Verdict |
|---|---|
| The CA's | It is not on the nodes. |
| The server certificate's | A replaced machine's certificate still verifies, and the CA file also has clients' authorities. |
| The peer key, checked against the nodes in the backup | A forger chooses that list. |
| The peer key, checked against the operator's node list | Chosen. |

A backup by a retired key equals a forgery by that key's thief, so it needs `--trust-key`, and `backup follow` replaces it by itself.
The log needs a trusted signature only at its end.

## Measurements

A dev cluster with all five nodes, the client and the load on four cores of a busy machine. One run each, unless stated.

| What | Result |
|---|---|
| The archiver's share of a voter's CPU profile at 2,000 writes/s | 2.2%, or 3.7 µs a write, on its own goroutine. The audit archive took 4.7%, and apply 22%. |
| `BenchmarkEncodeSegment`, with uniform grants (3 runs) | 0.73 to 0.75 µs and 27 bytes a write |
| Size under the benchmark's writes | 43 bytes a write |
| Size without writes | 6 KB/s on a voter, which is the clock evidence in ticks |
| `backup follow` for 1.08M writes | 7 s of CPU |
| `backup verify` of a directory with 215 entries | 0.13 s |
| `backup restore` of 1.07M grants from a backup of 276 MB | 4.7 s |
| The same state from a log of 47 MB | 25 s, or 43,000 writes/s. `backup verify` takes as long, so sealing audit records is not the limit. |

At that rate, a day of 10,000 writes/s would take over five hours. `backup follow` therefore also takes a backup once the log is larger than
the last one. Write latency with and without the archive was not compared.

## A wrong guess

The first random test compared the store's own digest, and failed for every seed although the audit hashes were equal. The only different
keys were revocations of subjects that had no grant left. When reclamation deletes them depends on how entries are batched, on live replicas too. The test
now hashes every other key, including those that the store's digest omits, and the state of every listed grant. The test on real processes compares
the store's digest itself. Reclamation can file such a revocation under a bucket centuries ahead, which leaks two small keys; that is not fixed.

## The audit replay

Two suspected bugs were real, and a test showed each before its fix.

- It revoked a grant that followed both the export's end and the disk's saved commit index. That index is not synced, so the grant could be
  acknowledged. It now reverses only entries that a conflicting exported record disproves. The rest had an unknown outcome, and may take effect.
- It ignored a lost update that gave an entitlement an author who was then suspended. An export does not show whether an update changed the
  author, and revoking on suspicion would end valid access. The replay now fails, and leaves no receipt, until the operator revokes or updates the entitlement.

With only an export, the two SCIM cases above remain. The replay is frozen, and the log does not have them.

## Tokens after a lowered floor

Under a wrong floor, revocations of tokens are deleted as expired. Refusing every token that expires before that floor would refuse all
sign-ins until true time gets there. The restore instead refuses those that were also issued before it, and stores again the revocations in the audit log.
A token stays uncovered only if its provider's clock was wrong too and the state's audit log has dropped its sign-out.

## For object storage and a chosen time

`FindChain` reads an `fs.FS`, only by listing and sequential reads, and a closed file never changes. Each header has a floor, which
is an upper bound of its entries' floors, so a chosen time needs the entries' own clocks to select a `Query.End`. `FindChain` reads every file
of a source once before it applies any; at high rates, skip the files that precede the backup by their names.
