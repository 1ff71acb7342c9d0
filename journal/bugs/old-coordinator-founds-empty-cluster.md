# A coordinator of the third release founded an empty cluster without a confirmation

Found by an independent model tester of the recovery fixes.

- **Symptom.** Five machines were provisioned again while the first voter ran that release.
- **Cause.** Only the coordinator waited for the confirmation of a first boot.
- **Fix.** Under such a coordinator, each upgraded voter requires it too before it commits to the offers.
- **Cost.** None.
- **Test.** `TestCoordinatorOfAnEarlierReleaseFoundsNoClusterUnconfirmed`.
