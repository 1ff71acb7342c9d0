# A search by resource or scope omitted the ends of a suspension

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the search listed a grant and no end, so the access looked live. A subject's revocation and a group's deletion did the same.
- **Cause:** an end was omitted if its cause named the holder, although the resource or the scope excluded that cause.
- **Fix:** segments store those ends too, and a search omits one only if it lists the cause. A search by resource or scope alone lists them as well.
- **Test:** `TestScopedSearchListsTheEndsOfASuspension`, `TestSearchListsEachEndOnceWhetherOrNotItsCauseMatches`.
- **Cost:** a segment has one more change for each live grant of a revoked subject. Segments of earlier versions lack them.
