# A delayed renewal gave `EXPIRED` and then `ALLOWED`

Found by a model that read the manual, the journal and the tests.

- **Symptom.** The leader appended a renewal in time, and a fault delayed its release past the old end. Checks answered `EXPIRED` meanwhile. The history checker permitted that.
- **Cause.** A replica took an end for final as soon as its own clock had passed it.
- **Fix.** A renewal or an extension needs an end that is over 500 ms after its entry's floor, and floors never decrease. So an end within 500 ms of the released floor is final. A check that is denied because of a later end waits for a release, and an agent forwards it. The floor advances every 100 ms, so without a fault no check waits. Apply is unchanged, so the rule needs no format. The checker now rejects an `EXPIRED` that any acknowledged renewal contradicts, except across an upgrade.
- **Cost.** While writes stall for over about 300 ms, a check of a grant that has ended during the stall waits for its end, and fails after 3 s. A `BatchCheck` with such a query waits as a whole. Each denial other than `NO_GRANT` then takes a second lookup.
- **Rejected.** The renewal in two entries of [renewal.md](../decisions/renewal.md) would confine the wait to announced grants. It doubles the latency of every renewal and approval, and changes the log, the index, its checkpoint and the feed.
- **Reads.** `Explain` applies the rule of a check, and calls a candidate with such an end uncertain. A lookup runs a second time at the last final instant, and waits if the results differ. Making every read wait during a stall would be simpler, but would refuse valid grants. A first page with a successor always waits, because the later pages use its time.
- **Remains.** A lookup does not wait for a path of which one link starts and another ends within the same stall. A session that cannot get an answer by the old end still ends.
- **Test.** `TestDelayedRenewalFollowsNoDenial` with two mutants, and `TestExpiredAnswerBeforeARenewalIsPermittedOnlyDuringAnUpgrade`.
