# A cold start trusted a reduction that an earlier cold start had ended

Found by a model that tested version 0.5.0.

- **Symptom.** The membership was reduced to sites a and b, and a cold start then founded six members. Site b was cut off before it fetched the founding entry. Sites a and c acknowledged a revoke, and their four disks were restored. A second cold start needed no operator, and all six voters allowed the revoked grant.
- **Cause.** `countSpareDisks` assumed that the first missing committed entry is on a quorum of the applied membership. A founding entry is committed by its founder alone, and replaces four members by six. The logs of site b still named the four, so its two disks counted as enough. Every decision on lost, unverified and conflicting disks uses that count.
- **Fix.** A voter that commits to a cold start stores its term as `founding_term`. If some disk has a founding term that no log has reached, the disks are counted among all voters too. Raft's own term would need no new field, but a failed election raises it as well, and would then cost an operator.
- **Cost.** If a cold start of a reduced membership is interrupted between its commit and its entry, the next one needs three verified disks of six instead of two of four. The disk metadata and `DiskEvidence` have a new field, which version 0.5.0 ignores.
- **Test.** `TestColdStartCountsAmongAllVotersAfterAnUnseenFounding`, with a mutant. `spec/reducedstart.pml` now has the first cold start, and fails with the old rule (`MUTANT_IGNORE_FOUNDING_TERM`).
