# `list-subjects --all-grants` omitted or repeated a subject after a renewal

- **Found by:** an independent model tester of the model.
- **Symptom:** a subject with two memberships was listed twice or never.
- **Cause:** it was listed at the path that ended last at the first page, but the index discards old ends.
- **Fix:** it is listed at the path that a check finds first, which no end affects.
- **Cost:** one more path search for each member.
- **Tests:** `TestAllGrantsListsEachSubjectOnceAfterARenewal`.
