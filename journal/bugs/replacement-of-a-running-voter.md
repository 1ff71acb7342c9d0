# `node replace` accepted a voter that still ran

- **Found by:** a model that reviewed the manual of version 0.5.0.
- **Symptom:** the old machine could acknowledge writes that the new one had not fetched. Only a sentence in the manual warned of that.
- **Cause:** the command checked that the machine was gone only without a quorum.
- **Fix:** it refuses a voter that a serving node reaches, after waiting up to 3 s for the nodes to notice a stop. `--compromised` overrides that, because stolen keys must be refused at once.
- **Cost:** a script that replaces a running voter must stop it first.
- **Test:** `TestReplacementOfAVoterRequiresThatItsMachineHasStopped`, `TestMembershipChangesOnline`.
