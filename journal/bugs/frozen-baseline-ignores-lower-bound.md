# A frozen voter with a baseline ignored the shared lower bound

Found by an independent model tester of the clocks.

- **Symptom.** Three voters rebooted in a clock outage. A fourth was frozen and restarted, and accepted a revoke with an admin certificate that the others refused as expired.
- **Cause.** Only two other baselines could correct a replica that had one, and one was left.
- **Fix.** While fewer than three voters have a baseline, a lower bound that two voters report counts too. It is not stored and moves no baseline, so an accepted time can still lower it.
- **Rejected.** Without the condition, one rebooted voter that repeats a fast voter's lead would end credentials on the three healthy ones.
- **Cost.** After three reboots, the lead of a fast voter with a baseline reaches the fifth voter too, through the three that adopted it.
- **Remains.** The bound travels in lease replies, so it does not arrive while the rebooted voters wait for `confirm-disks`. The frozen voter then still answers `GetStatus` for the certificate, but has no quorum for a write. [Two freezes and two reboots](reboots-inherit-frozen-baselines.md) are open too.
- **Test.** `TestRebootedVotersCorrectTheLowerBoundOfAFrozenBaseline` and `TestRebootSpreadsNoLeadToVotersWithBaselines`, each with a mutant.
