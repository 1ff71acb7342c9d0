# The retry of a SCIM user's suspension returned another report

- **Found by:** an independent model tester of the latest fixes.
- **Symptom:** after a reinstatement, the same operation ID answered "matched nothing", although its first answer had `matched` set.
- **Cause:** the extension of a suspension to every letter case made the report read the present state.
- **Fix:** the stored outcome records that the suspension covered every letter case, and the report reads only that.
- **Cost:** about 30 bytes in the outcome of such a suspension, in format 4.
- **Test:** `TestRetryOfAUsersSuspensionKeepsItsReportAfterAReinstatement`.
