# Open: a JSON client of version 0.4.0 ignores the exclusions of a lookup

- **Found by:** a model, as the remainder of the fix that is linked below.
- **Symptom:** it lists resources that a deny rule excludes.
- **Cause:** only a gRPC caller [must state that it reads them](old-lookup-lists-denied-resources.md).
- **Test:** `TestKnownIssueJSONCallerWithoutTheHeaderGetsAResultWithExclusions` is expected to fail.
