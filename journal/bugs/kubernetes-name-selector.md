# Kubernetes refused a permitted list or watch of one name

An independent model tester of the connectors found it.

- **Symptom.** With a grant of `list` on a collection, `--field-selector metadata.name=NAME` was denied. `kubectl wait` sends that selector.
- **Cause.** The API server copies it into the name, which the webhook appended to the resource.
- **Fix.** If the object is denied for `list` or `watch`, the collection is checked too. Such a denial costs two checks.
- **Test.** `TestGrantOfACollectionCoversAListOrWatchOfOneName`.
