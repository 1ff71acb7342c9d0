# Explain showed the reason of a group's deletion to members and checkers

- **Found by:** an independent model tester of the model.
- **Symptom:** access that was requested through the group showed the reason.
- **Cause:** the group's hidden root was treated as an ordinary revoked record.
- **Fix:** only auditors get its reason.
- **Cost:** none.
- **Tests:** `TestOnlyAuditorsSeeWhyARequestersGroupWasDeleted`.
