# Messages that timed out starved newer ones

Found by an independent model tester of the connectors.

- **Symptom.** Beside twelve requests whose route hung, a new one had no attempt in 200 s.
- **Cause.** The oldest due requests always took the four slots.
- **Fix.** First attempts come first, and then the retry that has been due for longest.
- **Test.** `TestFirstAttemptPrecedesTheRetriesOfOlderRequests`
