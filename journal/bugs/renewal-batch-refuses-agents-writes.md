# One batch of renewals made an agent refuse its user's other writes

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** For the 2 s of a batch of 10,000 renewals, single grants got `OVERLOADED`. Version 0.5.0 did not have this bug.
- **Cause.** The reservation for the batch's results exceeded the share from which small writes are charged too.
- **Fix.** A large reservation is charged to the separate share for derived memory.
- **Test.** `TestLargeBatchOfRenewalsLeavesMemoryForSingleWrites`.
