# An index checkpoint repeated a panic at every start

- **Found by:** a model that read the code.
- **Symptom:** in a test that damages the index, apply panicked again after each restart. No cause of such damage is known.
- **Cause:** the checkpoint's checksums come from the damaged memory.
- **Fix:** at first, a panic in apply deleted the checkpoint.
- **Cost:** none.
- **Tests:** removed with the checkpoint, because [every start now rebuilds the index](checkpoint-keeps-damage.md).
