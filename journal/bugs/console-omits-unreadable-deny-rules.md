# A group's page listed denied grants without a remark

Found by a model that tested the console before the release of version 0.6.0.

- **Symptom.** A denied grant had only a countdown for the group's administrator, for a member with a role in other scopes, and for any member from the 21st refused row on.
- **Cause.** The row took a rule that the viewer could not read as absent.
- **Fix.** The rules' definitions suffice only if the viewer's scopes cover the grant. Otherwise the row has the viewer's own result, or says that unreadable rules can apply.
- **Test.** `TestRowsClaimOnlyWhatTheCallerCanKnow`
