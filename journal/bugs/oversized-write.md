# A single write of 30 MiB entered the log

- **Found by:** an independent model tester of the model.
- **Symptom:** a batch with one `update_entitlement` whose `creator` had 30 MiB caused repeated elections and failed checks. The caller needed no role.
- **Cause:** nothing bounded the fields that an update ignores, or the size of one write.
- **Fix:** before the proposal, a write may have 512 KiB, and each string in it 2,048 bytes.
- **Cost:** none for a valid write. During an upgrade, a node of an earlier release still proposes such a write.
- **Tests:** `TestIgnoredFieldsOfAWriteAreValidated`, `TestLargestEntitlementIsWithinTheSizeLimit`.
