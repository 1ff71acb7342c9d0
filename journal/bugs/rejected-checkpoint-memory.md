# A rejected checkpoint stayed in memory during the rebuild

- **Found by:** a model that read the code.
- **Symptom:** in a test, the loaded index was still allocated when the second one was created.
- **Cause:** only a garbage collection releases an index.
- **Fix:** the rejection forces one.
- **Cost:** one collection at such a start.
- **Tests:** removed with the checkpoint, because [every start now rebuilds the index](checkpoint-keeps-damage.md).
