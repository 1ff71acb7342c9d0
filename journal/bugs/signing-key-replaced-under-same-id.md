# A signing key that was replaced under the same ID refused all new tokens

An independent model tester of the connectors found it.

- **Symptom.** They got 401 for up to 5 minutes.
- **Cause.** Only an unknown key ID caused a refresh.
- **Fix.** A failed signature does too, within the same limit of one fetch a second. Its refusal can take that second.
- **Cost.** Up to 1 s for the refusal of a bad signature.
- **Test.** `TestKeyThatIsReplacedUnderTheSameIDIsFetched`.
