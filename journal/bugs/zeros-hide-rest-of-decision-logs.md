# Zeros in one decision log hid all decisions from `audit decisions`

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** after a power loss had left over 64 KiB of zeros in a file, the command failed and printed nothing of the rest, nor of the later files. The first decision after a crash was also joined to the incomplete line before it.
- **Cause:** the command read lines with a `bufio.Scanner`, whose limit ended the whole walk.
- **Fix:** it skips zeros and overlong lines with a warning, and reads a decision that follows zeros. `decisionlog.Open` ends an incomplete last line.
- **Test:** `TestDamageInADecisionLogHidesNoOtherDecision`, `TestFirstDecisionAfterACrashHasItsOwnLine`.
