# A graceful stop left the last second of the log out of the voter's archive

- **Found by** a run of CI on a loaded machine, in which `TestRunbook` found an applied entry in no archive. Version 0.5.0 has the bug.
- **Symptom.** After all voters had been stopped, their archives could end up to 1 s before the last acknowledged write. A restore from the archives alone then lacked those writes.
- **Cause.** The archiver's last step took the released index from the view, which is 0 while the node refuses calls, and so during every stop. The archiver's own tests use a fake index.
- **Fix.** `Stop` saves the last released position that it sees, if the log still has it. Reading it only in the last event was not enough: another model showed that a leader whose peers stop too has lost its quorum by then.
- **Test.** `TestGracefulStopArchivesTheReleasedEntries`, which fails for every voter without the fix, and `TestLeaderArchivesTheReleasedEntriesIfAllVotersStopTogether`.
