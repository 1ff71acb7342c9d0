# A data loss undid a change of keys that only the operator's directory knew of

- **Found by:** a model that reviewed the manual of version 0.5.0.
- **Symptom:** after `accept-data-loss`, a replaced or retired key worked again unless a voter's disk or file had the change.
- **Cause:** the command did not send the trust record that every node command saves in `template.json`.
- **Fix:** `AcceptDataLossRequest` has that record, and the voter that takes the consent adopts it like that of a file. It needs no signature of its own: only a new certificate of a trusted authority can give the consent, and that becomes the only admin.
- **Cost:** two optional fields. A machine that is restored with keys that the directory knows as retired needs its newer keys, as after `node sync`.
- **Test:** `TestDataLossContinuesFromTheOperatorsTrustRecord`, and the mutant "a data loss ignores the operator's trust record".
