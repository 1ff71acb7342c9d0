# An accepted time stayed in force

Found by an independent model tester of the clocks.

**Symptom.** All witnesses stepped back by 40 s. An `accept-time` with the correct time failed, and 40 s later the cluster served the wrong time.

**Cause.** The replicas compared each witness with a fixed interval around the stored time, which every witness that is behind reaches in the end.

**Fix.** An acceptance advances on the timebases and lasts 3 s. Its age counts from a lease round whose reply showed that the leader's log lacked the entry,
so a replay, a transfer or a late apply admits nothing. The command gives each write 4 s, and makes up to three with the time advanced.

**Cost.** A replica that misses the acceptance needs the baseline of one voter for a step ahead, or of three for a step back. A failing command writes three audit records.

**Other attempts.** Counting from the apply is the second mutant: a pause between the append and the apply admits the wrong time.

**Test.** `TestAcceptedTimeAdmitsNoWitnessThatReachesItLater` and `TestAcceptedTimeThatIsAppliedLateAdmitsNothing`, each with a mutant.

**Review.** An independent model tester of this fix found that the correct time still admitted witnesses 8 s behind or 45 s ahead. The tolerance fell from 10 s and 1 min
to 2 s and 10 s (`TestCorrectAcceptedTimeAdmitsNoLargeWrongStep`). [A later fix](accepted-time-admits-wrong-witnesses.md) narrowed it further.
