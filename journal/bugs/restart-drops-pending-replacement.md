# A restart of all nodes dropped a replacement without a quorum

- **Found by:** a model that reviewed the manual of version 0.5.0.
- **Symptom:** `node replace` reported the replacement as pending, but after a restart of the running nodes the new machine was refused, and the old keys were accepted.
- **Cause:** the nodes held it only in memory.
- **Fix:** each node stores its pending replacements in `staged.nodes/pending` of its data directory, and `StageNode` returns once that file is synced. A replacement leaves the file when it is committed or rejected.
- **Cost:** a new file, which version 0.5.0 ignores.
- **Test:** `TestStagedReplacementIsCommitted`, case "all nodes restart", `TestClientsRefuseTheServerKeyOfAMachineThatWasReplacedWithoutAQuorum`, and the mutant "a restart drops a pending replacement".
