# In a batch, an empty list of scopes gave a role over all tenants

- **Found by:** a model that tested version 0.5.0. Another model found the filters.
- **Symptom:** `{"add_role": {"role": "auditor", "scopes": []}}` was refused alone, but succeeded in a batch. Nine filters of lists accepted an empty value, and selected everything.
- **Cause:** `validateSelectors` descended only into the access requests of a batch, and its list of filters was incomplete.
- **Fix:** it also descends into changes of roles, and has those filters.
- **Tests:** `TestEveryKindOfWriteRefusesTheSameEmptyFieldsInABatch` and `TestEveryFilterOfAListRefusesAnEmptyValue`, which follow the schema.
