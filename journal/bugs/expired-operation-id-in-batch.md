# An expired operation ID in a batch made replicas diverge

- **Found by:** a model that tested version 0.5.0. Another model showed the same fault in replays.
- **Symptom:** a batch had a new write, followed by a removal of the same target whose operation ID was over an hour old. Some replicas executed the write, and the others refused it.
  An acknowledged grant or deny rule was lost, also by a restart of all replicas, and `backup verify` called an intact archive damaged.
- **Cause:** `CheckBatchOrder` read the outcome of the later ID. Each process deletes such outcomes on its own schedule, and a replay of many entries keeps them longer.
- **Fix:**
  - `GetOutcome` and `HasOutcome` hide every outcome that has left the retry window, in all formats.
  - In formats 4 and 5, the leader omits each order constraint whose later ID is over 55 minutes old, so replicas of versions 0.4.0 and 0.5.0 agree too.
  - From format 6, such a constraint refuses the write (`ExpiredLaterIDsRefuseWrites`), because the later write may have run.
  - An archived log does not say what the replicas did with such a constraint. Its replay tries up to 32 combinations on copies of the state, and takes the one with the archive's outcome hash.
    It names the entries if none matches, or if no hash follows them.
- **Rejected:** the refusal in all formats. Released replicas execute a write whose later ID is long gone or was never used, so it would cause new divergences.
- **Cost:** a rule of format 6. The replay decodes entries below format 6 twice, and loads a copy of the state for each combination that it tries.
  A replica that replays its own log after the upgrade has no hash to compare with, and executes the write.
- **Tests:** `TestExpiredLaterIDHasOneEffectWhetherOrNotItsOutcomeIsReclaimed`, `TestConstraintsWithOldIDsAreOmittedWhileEarlierVersionsCanApplyThem`,
  `TestReplayGivesAmbiguousWritesTheOutcomesThatTheClusterHad` and `TestResultsDoNotDependOnBatchingReclamationOrRestarts`.
  `TestKnownIssueReplayOfTheOwnLogExecutesAWriteThatAnEarlierVersionRefused` is expected to fail.
