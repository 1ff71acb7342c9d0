# `apply` refused valid JSON

Found by a model that tested version 0.5.0.

- **Symptom.** `\/`, a leading tab and a line break before a colon were errors.
- **Cause.** JSON went to the YAML parser, which accepts only most of it.
- **Fix.** `jsonReader` builds the nodes from the tokens of `encoding/json`.
- **Test.** `TestValueThatYAMLWouldAlterIsRefusedAtItsLine`, `TestUnambiguousValueIsTakenAsWritten`
