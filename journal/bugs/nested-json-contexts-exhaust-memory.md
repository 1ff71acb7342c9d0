# One JSON batch with nested contexts took 2.5 GiB

Found by a model that tested version 0.5.0.

- **Symptom.** A `BatchCheck` of 31 MiB with six million nested objects was refused only after 13 s, or ended the replica.
- **Cause.** The limit on values counted only commas, and a request was charged for its bytes but not for its decoded form, which can be a hundred times larger.
- **Fix.** The pass that precedes decoding adds up the decoded size, in both formats. A request reserves that before it is decoded, and is refused beyond 128 MiB.
  The reservation has a share of its own, because requests that each hold a body would otherwise wait for each other. AuthZEN reserves for its lists too.
- **Test.** `TestEveryRequestReservesWhatItsDecodedFormHolds`, `TestExpansiveRequestsAreRefusedBeforeTheyAreDecoded`, `TestDerivedMemoryDoesNotWaitForTheCallersMessages`
- **Cost.** A JSON batch whose contexts have more than about 290,000 objects in all must be split.
