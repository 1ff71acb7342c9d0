# A voter of the third release spreads a step to upgraded voters (open)

Found by an independent model tester of the core.

- **Symptom.** One voter ran cc7d7f3. Seven seconds after an `accept-time`, all witnesses stepped 20 s ahead, and all five voters followed.
- **Cause.** That release [admits such a step](earlier-accepted-time.md) up to 60 s after the accepted time, and moves its baseline. To an upgraded voter, one baseline that is ahead proves its own freeze.
- **Why it is open.** No fix was built. Ignoring that baseline for a minute only delays the error, because the old voter keeps it. Ignoring it always leaves a frozen voter refusing among old ones.
- **Prevention.** Finish the upgrade.
- **Test.** `TestKnownIssueVoterOfAnEarlierReleaseSpreadsAStep` imitates the old voter's replies.
