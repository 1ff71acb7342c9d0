# One additional space in a list disabled a deny rule

Found by a model that tested version 0.5.0.

- **Symptom.** A misaligned element gave a rule the one action `deploy - delete`. A `//` comment in an expression of two lines removed the second.
- **Cause.** YAML joins the lines of an unquoted value.
- **Fix.** `findMisreading` refuses an unquoted name that spans lines, or looks like a list or a quotation. It refuses a comment in an expression whose lines are joined.
- **Test.** `TestValueThatYAMLWouldAlterIsRefusedAtItsLine`, `TestUnambiguousValueIsTakenAsWritten`
- **Cost.** A name that really has such a form needs quotes.
