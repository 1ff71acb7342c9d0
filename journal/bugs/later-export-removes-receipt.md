# `accept-grants` refused after two exports were replayed in chronological order

- **Found by:** an independent model tester of the fixes.
- **Symptom:** after two restores, `accept-grants` succeeded only if the earlier export was replayed last.
- **Cause:** the later export always fails with a demand for the earlier one, and each failed run removed the receipt.
- **Fix:** a run whose only error is that demand keeps an existing receipt of the same data loss. It creates none.
- **Test:** `TestOnlyACompleteReplayOfThisDataLossPermitsAcceptGrants`.
- **Not changed:** if the older backup precedes the cluster's first write, the later export cannot be told from another cluster's, and is refused. That still removes the receipt.
