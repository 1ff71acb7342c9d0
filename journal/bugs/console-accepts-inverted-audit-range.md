# An audit range that ends before its start matched nothing

Found by a model that tested the console of version 0.5.0.

- **Symptom.** The console showed no event and no error.
- **Cause.** It did not compare the two times.
- **Fix.** It refuses such a range.
- **Test.** `TestInvertedAuditRangeIsRefused`
