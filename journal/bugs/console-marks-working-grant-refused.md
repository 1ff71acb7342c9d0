# The console marked a working grant as refused

Found by a model that tested the console before the release of version 0.6.0.

- **Symptom.** A group's grant was "refused" although its members were allowed. So was a grant with one denied action and another tenant's action set.
- **Cause.** The row showed the viewer's own result for a shared grant, and took an unreadable set as empty.
- **Fix.** Outside My access, the viewer's own result marks only the viewer's own grants, and otherwise appears as a cause "for you". No deny rule marks a grant with an unreadable set.
- **Test.** `TestRowsClaimOnlyWhatTheCallerCanKnow`
