# A voter's retired key worked again after a data loss

Found by a model that read the manual, the journal and the tests.

- **Symptom.** `replay-audit` only reported the voter, and `accept-grants` then resumed service with the key.
- **Cause.** Repeating the change can disconnect a restored machine that runs with that key, and so end the quorum.
- **Fix.** The replay repeats the voter's last lost change, one voter at a time, and only while three others answer with clock evidence. It does so if the export shows that a key of the entry was retired. Otherwise the key can be newer than the export, and the replay fails as before. `accept-grants` now refuses after a failed replay.
- **Cost.** 2 s for each such voter. A machine that still has the old keys needs the new ones.
- **Remains.** Unless a voter's file [was synced](data-loss-undoes-node-move.md), the key works from the loss until the replay, because no surviving disk knows of its retirement (`TestKnownIssueRetiredKeyWorksUntilTheReplay`).
- **Test.** `TestReplayRetiresTheKeysOfVotersWhileAMajorityRemains`.
