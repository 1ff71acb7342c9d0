# A frozen voter accepted an expired credential in a clock outage

Found by an independent model tester of the clocks.

- **Symptom.** With silent witnesses, a voter that had been frozen for 20 s let an expired admin certificate suspend a subject.
- **Cause.** It judged expiry by its own baseline, which only a live witness can repair.
- **Fix.** It also takes the lower bound that two other voters' baselines imply.
- **Cost.** None.
- **Test.** `TestTimePassesAcrossAFreezeInAClockOutage`.
