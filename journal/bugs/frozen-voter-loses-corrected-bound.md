# A frozen voter forgot its corrected lower bound, and accepted an expired certificate

- **Found by:** an independent model tester of the fixes.
- **Symptom:** in a clock outage, a voter was frozen while an admin certificate expired. After a pause of 1.5 s, or the loss of a site, it executed a revoke for that certificate.
- **Cause:** the correction of a frozen baseline came only from two replies of the last second.
- **Fix:** the replica continues the correction until it has a witnessed time, or replaces its baseline.
- **Failed attempt:** ending it at any change of the baseline. Each reply renews the baseline, so that covered only the pause.
- **Cost:** in a clock outage, the lead of two fast voters outlasts them, until that outage ends or the replica restarts.
- **Remains:** the correction is in memory, and takes two correct voters, because one could be fast. Storing it was not tried: no restart would then end a wrong lead.
- **Tests:** `TestCorrectionOfAFrozenBaselineOutlastsItsVoters` and `TestWitnessedTimeEndsTheLeadOfTwoFastVoters`, each with a mutant, and `TestKnownIssueRestartForgetsTheCorrectionOfAFrozenBaseline` for what remains.
