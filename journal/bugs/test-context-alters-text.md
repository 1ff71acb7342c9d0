# A test's `context` altered dates and numbers with leading zeros

Found by a model that tested version 0.5.0.

- **Symptom.** `2027-03-01` became a full timestamp, and `01234` the number 668.
- **Cause.** The context was decoded by YAML's rules, unlike the rest of the file.
- **Fix.** A value that is no number of JSON stays text.
- **Test.** `TestContextKeepsDatesAndLeadingZerosAsText`
