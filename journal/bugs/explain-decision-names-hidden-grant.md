# The decision of `Explain` named a grant that it hid

- **Found by:** a model that fixed the disclosure of a group's later grants to its former members.
- **Symptom:** the candidates omitted a grant that the group got after the caller had left, but the decision had its ID and expiry.
- **Cause:** only the candidates were filtered.
- **Fix:** if the deciding grant is hidden, the decision is that of the first visible candidate that has ended, or `NO_GRANT`. `Check` still names the grant, because its answer does not depend on the caller.
- **Test:** `TestExplainDecisionNamesNoHiddenGrant`.
