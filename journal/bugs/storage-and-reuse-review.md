# A review of reused subjects, operation IDs, sealing and early commits

These changes since `eba8a79` were reviewed separately from their implementation. The review looked for wrong answers, lost records, wrong refusals, and results of
apply that differ between replicas or across a restart. It read the code and ran small tests on the state machine and the disk. It ran no cluster.

## What failed

All three faults need a restore that lowers the time floor, because the rules for a reused subject compared times from before and after it.

| Sequence | Result | Fix and test |
|---|---|---|
| Reuse a name while the clocks are 30 days ahead; restore; use the former holder's certificate of 15 days | **It authenticated as the new holder**, because the rule exempted certificates that end before the reuse. | The restore moves a reuse in the future to the present, and the exemption is gone. `TestLowerFloorKeepsTheUsersOfAReusedSubjectApart` |
| The same, with a new certificate of 60 days for the new holder | It was refused, with the advice to issue a new one. | The same |
| Grant while the clocks are ahead; restore; reuse the name; seal | The new holder read the former's audit events, whose sealed records keep the wrong time. | A restricted query also starts after the index of the reuse. `TestLowerFloorRevealsNoAuditEventOfAFormerUser` |

Moving the reuse to the last correct time instead would revive the certificates that were issued between that time and the reuse. Approvals also compare times, but a restore cancels pending requests.

A fourth fault was found by reading, and reproduced later. A credential's start is the latest in its chain, so an external authority that renewed its own certificate with the same key
after a reuse made the former holder's certificate valid again. `wire.Caller` now also has the leaf's start. `TestRenewedAuthorityRevivesNoCertificateOfAFormerHolder`

## What held

| Area | Method and result |
|---|---|
| Authentication after a reuse | Read. Writes, queries, watches, agents' subscriptions and the check process all reach `AuthenticateByFloor`. The rule takes no present time, so cached rights are exact, and a reuse changes their generation. Every `Open` loads the reuses, and format 2 stores none. |
| Batched session results | Read. The list keeps its order, its first element starts the goroutine, and that takes the list under the monitor's lock. A denial does not wait in it, and a session counts as being checked until its result is recorded. |
| Operation IDs | `TestRetriesWithSkewedIDsKeepTheirOutcomesAcrossRestarts` retries 500 grants with unordered IDs 1,000 times, across random restarts. By the code, a transfer and a restore open the state again, and `putOutcome` is the only writer of outcomes. |
| Segments in a mixed cluster | The codec of `eba8a79` decoded 322 new segments, with 15,876 records and 2,000 cascade ends, and encoded them again. The new codec read equal records from those, and the filters were equal. |
| The backlog | Read. Sealing no longer hashes every record, only the last. Each rewrite of the others has an exact inverse, which the comparison above and `TestSegmentsOfARandomHistoryEqualItsExport` exercise. |
| The checkpoint | 200 simulated power losses kept a random share of the unsynced blocks. The checkpoint was loaded after 127. After each of the 200, random decisions equaled those of a rebuilt index. |
| Early commits | Read. None is sent while a membership change is unapplied. A follower uses one only in its term, after its own sync, and with an equal hash. |
| Retained clock evidence | Read. Under `may-freeze` it needs an anchor from before the retained round and a running caller clock. A stop of that clock during the freeze is a documented limit. |

No segment was byte-identical between the releases, because the compression and the position of the evidence changed. `refused_bytes` differed in 190 headers, and no other field did.
Neither matters: voters compare the hashes of records, and `refused_bytes` only adjusts a voter's own size limit. The comparisons of segments and of checkpoints are not among the project's tests.

## What remains

These come from reading, and none was reproduced.

- After a restore, a former holder's certificate that was issued by a clock that ran ahead is accepted once its start arrives. It looks like a certificate that is issued then.
- With `continuous` on a machine that freezes, which is a wrong setting, retained evidence can hide a freeze shorter than a reply's round trip from a unary check for about 750 ms. Only expiries are affected.
