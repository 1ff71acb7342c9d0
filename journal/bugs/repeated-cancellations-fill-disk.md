# Repeated cancellations filled the disk below the reserve

- **Found by:** an independent model tester of the model.
- **Symptom:** 20,000 cancellations of an ended request added 237 MiB to each replica.
- **Cause:** each outcome stores the request, but the limit charged only the write.
- **Fix:** the request is charged too. Beyond the limit, a single write counts once more for each 2 KiB.
- **Cost:** a caller that has exceeded the limit with large writes gets fewer than ten single writes a second.
- **Tests:** `TestWritesWithoutEffectAreChargedTheirResults`.
