# Any caller could make a replica compile a huge ticket pattern

- **Found by:** a model that tested the fixes for version 0.6.0.
- **Symptom:** a caller without a role had a pattern of 366,000 instructions compiled before its write was refused.
- **Cause:** the validation precedes authorization, and compiled the pattern in order to compare its size with the limit of 256 instructions.
- **Fix:** it first counts the nodes of the parsed pattern, times their repetitions, and refuses more than 2,048 without compiling them.
- **Test:** `TestLargeTicketPatternIsRefusedBeforeItIsCompiled`.
