# Checks waited for the hedge budget at the loss of their site

Found by an independent model tester of the clients.

- **Symptom.** Checks of a burst took 1.5 s or failed.
- **Cause.** A check that had been hedged within the site lost its exemption from the budget.
- **Fix.** It stays exempt while every tried replica is stalled and the target has no overdue request.
- **Cost.** More hedged checks while a site is silent.
- **Test.** `TestChecksLeaveASilentSiteWithoutABudget`
