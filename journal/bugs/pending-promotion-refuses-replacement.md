# A pending promotion made `node replace` refuse

Found by a model that tested version 0.5.0.

- **Symptom.** A site was lost during a promotion. `node replace` refused for lack of a majority, although three of five members served, and the promotion waited for that site.
- **Cause.** `membership.HasVote` counted the promoted node, which is still a learner and answers no round. `node move`, `node retire-keys` and `recover replay-audit` use the same function.
- **Fix.** It takes the voters from the membership in the status.
- **Test.** `TestPendingPromotionRaisesNoRequiredMajority`.
