# Open: the leader keeps handing over to a site that cannot replicate

- **Found by** a model that tested the fixes for version 0.6.0.
- **Symptom.** The best-placed site answers lease rounds, but its large packets are lost. The leadership moves there every few seconds, and each attempt pauses writes for 0.3 to 0.4 s. No answer is wrong.
- **Cause.** `Handover` judges a successor by its lease replies and its reported cost, and forgets its attempts at the end of each term.
- **Not tried yet.** Keep the attempts across terms, and double the delay of a placement handover after each.
- **Test.** `TestKnownIssueLeaderKeepsHandingOverToASiteThatCannotReplicate` is expected to fail.
