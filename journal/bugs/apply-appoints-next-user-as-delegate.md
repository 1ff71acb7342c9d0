# An unchanged `apply` made a new hire the delegate that a leaver was

- **Found by:** a model that tested the fixes for version 0.6.0, before its release.
- **Symptom:** the reuse of a name removed the delegate, and the next run added it again without a warning. A plan also did not say that removing a delegate ends its delegations.
- **Cause:** the planner withheld administrators, requesters and approvers, but not delegates.
- **Fix:** `apply` and Terraform withhold a reused or unconfirmed delegate likewise, and the plan names the effect of a removal.
- **Tests:** `TestApplyDoesNotAppointTheNextUserOfADelegateSubject`, `TestOnlyAReplacementOmitsADormantDelegate` and `TestPlanNamesTheEffectOfARemovedDelegate`.
