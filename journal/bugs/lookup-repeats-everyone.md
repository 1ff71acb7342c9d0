# `list-subjects` listed `*` once for each grant to everyone

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** two grants to everyone that covered one path gave two results.
- **Cause:** every valid grant to everyone was listed, and not only the deciding one.
- **Fix:** a lookup lists the grant that decides for a subject without groups. If there is none, it lists one for each set of conditions that require
  groups.
- **Test:** `TestLookupListsEveryoneOnceForEachSetOfRequiredGroups`.
- **Cost:** a page that lists a grant with required groups reads the earlier grants on the path again.
