# Disaster recovery

## Problem

A backup is a state that lacks every later revocation. Putting it back must not make anything usable again that was revoked, must
not let an operation run twice, and must not let a surviving old disk into the result. Separately, three wrong clocks can commit a
floor in the future, after which every honest clock looks rolled back.

[log-archive.md](log-archive.md) describes the log archive and the signatures that version 0.5.0 added to this design.

The options below were compared by reasoning, except where a test or a measurement is named.

## What a backup is

| Option | Verdict |
|---|---|
| A logical dump from a `state.Reader` | Independent of Pebble's format, but a second encoding to freeze, and the dump would run inside a read, which has a 3 s limit. |
| The image that a rejoin transfers | Chosen. It is already rate-limited, verified block by block, and exercised by every restore test. |

The image can be ahead of the released index. The service therefore does a linearizable read before it and another after it, and only
then sends the digest. A file whose second read failed has no digest and cannot be restored.

An offline backup also carries the log after the image. The commit index is saved without a sync, so after a crash an acknowledged
revoke can lie beyond it. With the whole log, five offline backups give the cold start what five disks would.

## Keeping old disks out

Marking the restored disks as old is not enough: a surviving disk has the more recent log and wins the cold start, and three
survivors elect a leader and admit the restored nodes as learners. The restore takes a new cluster ID instead, which the disk manifest and the
peer handshake already check. It must differ from the configuration's ID as well as the backup's, or a second restore of one backup could
reuse the ID of the first. The configuration is written last, so an interrupted restore leaves a disk that its own node refuses.

Generating a whole new deployment would do the same, and would void every certificate. It was rejected because every client
would need a new certificate during the outage. It still works for an operator who wants it: the restore takes the nodes from `config.json`.

## Roles and certificates

Suspending grants is not enough. An admin who was removed after the backup could end that suspension.

| Option | Verdict |
|---|---|
| Keep only the admins in `config.json` | A stolen, revoked certificate of such an admin works again. |
| Accept only credentials issued after the restore | Certificates are backdated by an hour, and a removed admin gets a new token at any time. |
| Trust whoever calls `accept-data-loss` | That caller is authenticated by the old state. |
| Accept one certificate, named on the node's disk by the restore | Chosen. It rests on access to the machines, which the backup cannot make stale. |

It costs one string comparison for each authentication. Prometheus is locked out too, so the cluster pages as unavailable until
`accept-grants`, which it is.

Pending requests are canceled. One may have been approved and its grant revoked since, and no replayed revocation names the request.

## Data loss without a restore

At first `accept-data-loss` suspended only grants, and the documents stated that as a limit. It was a breach under default settings:
a removed or suspended admin, or a revoked certificate, could accept the loss and then the grants. The restore's quarantine is the
remedy, but no offline step names a certificate here, and every credential that exists at the time of the loss may have been revoked.

| Option | Verdict |
|---|---|
| Allow only the restore | Sound, but it stops all five nodes, changes the cluster ID, and leaves the choice of the newest disk to a person. |
| A certificate file that the operator puts on a voter | A file left by an earlier recovery names a credential that may have been revoked since. |
| A code that the replica writes to its disk or log | A second kind of secret. Logs are read by many. |
| A certificate with a mark for recovery | That of an earlier recovery still has the mark. |
| A certificate for a subject that the waiting replica chooses | Chosen. Only someone who can use the CA now can have it, and that person can already be any admin. It needs no secret, and works with any CA. |

The subject is the process's incarnation and the last tick at which it had a leader, so it needs no state and differs for each loss.
The accepted caller travels in the replica's offer, and the winner puts it into the cold start entry. It gets no stored role: it is an
admin while the quarantine lasts, so nothing has to be removed afterwards, and no replayed revocation can lock it out.

The restore's certificate is still accepted, but only by a state from which no cluster has started. An old disk from the middle of an
earlier quarantine would otherwise have trusted that recovery's certificate again.

The work found three more things:

- A consent was cleared only when the replica started Raft. A survivor that consented, and then regained its leader because a current
  disk was attached, kept the consent for a later loss. It now ends with the leaderless period.
- A scan does not see the writes of its own transaction. The restore never had any, but replicas batch entries differently, so
  canceling pending requests by a scan alone would have made them diverge.
- With mixed versions, an old coordinator could pass an old consent to a new winner. That winner now founds nothing without a
  recovery certificate, and the old consent field is reserved. Old log entries have no recovery caller, and apply as before.

The alert on suspended grants was removed: a quarantined cluster refuses scrapes, so `GrantdUnavailable` fires instead.
Lost changes of nodes are not suspended, because the nodes must connect to recover. A replaced voter stops the cold start, but a
removed check replica or a retired key comes back until the operator repeats the change.

## Replay

Only revocations are repeated. Repeating grants would need their old IDs and times, and an error would add authority. The export is
compared with the cluster's own audit log record by record, so the replay needs no stored position, and also works after a cold start with data
loss. Reading the code showed that the first version took any first differing record with an equal `previous_hash` for the point of loss. Record 1 of every
cluster has an empty one, so another cluster's export passed. The cluster's record there must now be a data loss.

The replay does not accept the grants by itself, because only a person can tell whether the export reaches the disaster.

## Lowering the floor

| Option | Verdict |
|---|---|
| Wait for true time | Right for minutes, and the runbook says so. |
| A log entry that lowers the floor | Reclamation runs behind the floor at a different pace on each replica, so they would diverge. With a floor years ahead no certificate authenticates to propose it. |
| Lower it and drop all grants | Safe, but loses every long-lived grant. |
| Rewrite the state offline, as part of a restore | Chosen. |

The rewritten state gets a random hash, so no replica shares a prefix with another and all copy the winner's image. That makes the
rewrite's determinism irrelevant. With 1,000,000 grants (249 MB) the five nodes were ready 19 s after their start, four transfers included.

The floor implies four things that had to be stored before lowering it:

- **Expiry.** A grant that expired by the wrong floor is revoked. One that is past its retention is deleted, because its parent or the
  mark that revoked its subject may be gone.
- **Validity counted from the wrong time.** It would recur when true time gets there. The present time does not separate these grants
  from the others: after three hours of a one-hour error, two thirds of them have a `not_before` in the past. Hence `--last-correct-time`.
- **The retry watermark.** Closing all IDs up to the wrong floor would refuse every write until then. The audit log names each
  operation of the wrong period, so each gets a stored refusal instead. [clock-steps.md](clock-steps.md) covers the operations whose record is no longer retained.
- **The order of the audit log**, whose keys hold the floor for binary search. The keys are rewritten and the records are not.

The first version used `isRetained` to find deletable grants. That function is also false for the hidden anchor of an entitlement, so
the rewrite deleted every anchor. The unit test expected 3 ended grants and counted 4. It now also requests access after the rewrite.

## Size and duration

With 1,000,000 grants from `grantd bench --directory D --grants 1000000`, on a dev cluster on 12 cores of an AMD EPYC machine that
was busy with other work:

| Step | Result |
|---|---|
| Size of the file, with the grants' outcomes and audit records | 249 MB |
| `backup create`, which includes a verification (3 runs) | 6.3 to 8.1 s |
| `backup verify` (3 runs) | 3.3 to 5.3 s |
| `backup restore` on one voter (5 runs) | 5.4 to 6.0 s |
| From the start of the restored voters until all five are ready (1 run) | 19 s |

## doctor and the runbook

Printing each node's error names symptoms: with three dead witnesses, two healthy nodes report missing evidence. The rules run from
causes to symptoms, and the test requires the exact list of findings for each of 28 cases on real processes, so an extra finding fails it too.
A floor in the future and clocks that all stepped back give the same error; only the operator's own clock tells them apart.

The runbook's test extracts the shell blocks from the page and runs them, so the page cannot drift from the program. The witness's unit
cannot use `ProtectClock=`, which blocks the `adjtimex` call that reads the error bound. A trace of both processes' start-up, with the simulated
source, showed no system call outside `@system-service`.
