# A restore to an earlier time readmitted a retired server key

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the restored cluster lacked a retirement that `template.json` and the replayed export both had, and the next node change erased it from the files. A command then accepted an allow from a server with that key.
- **Cause:** the restore took only the nodes from the file, and its new epoch outranks the record in the file. The replay ignored `server_keys`.
- **Fix:** the restore entry carries the retirements that the state lacks, and the replay repeats each lost one.
- **Cost:** a new field in the restore entry. Version 0.5.0 ignores it when it repeats that entry from an archive.
- **Test:** `TestRestoreKeepsTheRetirementsOfTheNodesFile` and `TestReplayRepeatsTheRetirementOfAServerKey`.
