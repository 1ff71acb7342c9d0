# `apply` stored the opposite of a condition that starts with `! `

Found by three models that tested version 0.5.0.

- **Symptom.** `expression: ! context.contractor` was stored as `context.contractor`.
- **Cause.** A lone `!` is YAML's non-specific tag, of which the library's nodes keep no trace. Tags on lists were ignored too.
- **Fix.** `inspectSource` compares every node with the text at its position, and refuses a tag there.
- **Test.** `TestValueThatYAMLWouldAlterIsRefusedAtItsLine`, `TestUnambiguousValueIsTakenAsWritten`
