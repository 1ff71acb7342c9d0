# A network stall made a valid grant uncertain early

Found by a model that read the manual, the journal and the tests.

- **Symptom.** While a site was down, quorum checks answered `VALIDITY_UNCERTAIN` over 200 ms before an expiry, after a stall of 250 ms.
- **Cause.** The upper bound of a voter's evidence includes its whole round trip, and such a check may use no earlier round.
- **Fix.** A check that is uncertain in an interval of over 150 ms waits for one more round. Other answers do not depend on the width.
- **Cost.** One round for those checks, also while a step is covered. If that round is delayed too, the answer stands.
- **Test.** `TestNetworkStallMakesNoQuorumCheckUncertainEarly`, with a mutant.
