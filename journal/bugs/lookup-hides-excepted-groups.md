# `list-subjects` did not show who keeps a grant to everyone under a deny rule

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the only row read as "nobody", although the members of an excepted group were allowed.
- **Cause:** `Exclusion` had no field for the exceptions.
- **Fix:** it has `except_groups` for the subject `*`, which the command line and the console print.
- **Test:** `TestLookupNamesTheExceptedGroupOfADenyRule`.
- **Cost:** one new field in the API.
