# A later page omitted `*` if the grant to everyone was replaced

- **Found by:** a model that checked a recorded history.
- **Symptom:** no page had `*`, although the resource was public throughout.
- **Cause:** the page required the same grant to be valid at the first page and now.
- **Fix:** it lists the grant that decides now, or one with the same conditions.
- **Test:** `TestLaterLookupPageListsEveryoneAfterItsGrantIsReplaced`.
