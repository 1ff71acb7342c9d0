# A restore stopped at "may have a retired key", and both remedies failed

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** after a lost renewal of a voter's server certificate and its replacement without a quorum, `replay-audit` failed. `node rotate` and `node replace` refused the template's `cluster_id`.
- **Cause:** any lost change of a voter made its unknown keys suspect, and the runbook updated the template only after `accept-grants`.
- **Fix:** changes that kept the keys do not count, unless the export has a data loss, whose restore may have changed them. The runbook updates the template before the replay.
- **Cost:** none.
- **Test:** `TestReplayAcceptsNewerKeysOfAVoterWhoseLostChangeKeptItsKeys`.
