# A syntax error named a distant line, or none

Found by a model that tested version 0.5.0.

- **Symptom.** A misaligned key in line 201 was reported at line 3, and an invalid byte without a line.
- **Cause.** The YAML library names the start of the enclosing list.
- **Fix.** The characters are checked first. The line of any other error is that of the shortest prefix with the same error.
- **Test.** `TestValueThatYAMLWouldAlterIsRefusedAtItsLine`, `TestUnambiguousValueIsTakenAsWritten`
- **Cost.** A file with a syntax error is parsed about log2(lines) times.
