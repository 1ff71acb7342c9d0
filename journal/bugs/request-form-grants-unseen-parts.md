# A request form granted parts that it never showed

Found by an independent model tester of the console.

- **Symptom.** A part that was added to the bundle while the form was open was granted.
- **Cause.** The form compared only the approval rule.
- **Fix.** It also carries a digest of its parts and their actions, and is shown again if they differ.
- **Remains.** The comparison precedes the write, so an update within that round trip is not noticed.
- **Test.** `TestRequestFormGrantsNoPartThatItDidNotShow`
