# Open: the decision of `Explain` has the ID of a hidden grant

- **Found by:** a model that fixed the console for version 0.6.0.
- **Symptom:** a former member gets the ID and the expiry of a grant that its group got after the removal.
- **Cause:** `Explain` [omits the candidate](explain-shows-later-grants-to-former-member.md), but returns the decision of `Check` unchanged.
- **Fix:** none has been tried.
- **Test:** `TestKnownIssueExplainDecisionHasTheIDOfAHiddenGrant` is expected to fail.
