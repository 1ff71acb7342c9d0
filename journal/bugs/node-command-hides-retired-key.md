# A node command before the replay hid a voter's retired key

Found by an independent model tester of the recovery fixes.

- **Symptom.** After a data loss, `node move` or `node rotate --keys tls` made `replay-audit` skip the voter, and its retired key served after `accept-grants`.
- **Cause.** Any later `PutNode` with one peer key counted as new keys.
- **Fix.** Only the keys that such a write adds count. The repeated change keeps those, and the voter's present address.
- **Cost.** None.
- **Test.** `TestChangesAfterTheLossHideNoRetiredKey`.
