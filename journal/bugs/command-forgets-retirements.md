# A command without the deployment directory accepted a replaced machine's key

- **Found by:** a model that reviewed the known issues of version 0.5.0.
- **Symptom:** such a command trusted the old server key for as long as its authority was valid.
- **Cause:** a command ends before it would poll for retirements, and kept nothing for the next one.
- **Fix:** it [gets them on its check stream](client-learns-retirement-late.md), and adds those that an authority of its CA file has signed to a file in the user's configuration directory.
- **Second fix.** A model that tested the first found that a command with an earlier copy of the deployment directory ignored the stored retirements. Every command now uses both.
- **Test:** `TestRetirementStoreKeepsWhatItsAuthorityHasSigned` and `TestClientsRefuseTheServerKeyOfAMachineThatWasReplacedWithoutAQuorum`.
- **Cost:** a command reads one small file for each authority. `Client.ListRetirements` is new.
- **Still open:** a user's commands trust the old key until one of them has heard another node and could write that file. `exec`, `supervise`, `import` and `login` only read it.
