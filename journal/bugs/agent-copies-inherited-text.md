# Small AuthZEN batches took an agent beyond 1 GiB

- **Found by:** a model that tested the fixes for version 0.6.0.
- **Symptom:** concurrent batches of 37 KiB, whose 10,000 items inherited a large resource and context, took an agent to 1.1 GiB.
- **Cause:** the items share the inherited text and were charged 1 KiB each, but the agent copies the text of each check that it forwards.
- **Fix:** before it forwards a batch, the agent reserves the text beyond 512 bytes for each check.
- **Cost:** a caller's batches with tens of MiB of text are forwarded one at a time, and get `OVERLOADED` after waiting for 10 s.
- **Tests:** `TestBatchWithSharedTextWaitsForTheMemoryOfItsCopies`, `TestBatchWithLongResourcesIsForwarded`.
