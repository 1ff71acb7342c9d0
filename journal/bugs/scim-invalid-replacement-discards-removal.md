# An invalid replacement discarded a removal of the same request

Found by an independent model tester of the clients, as a lead from reading.

- **Symptom.** A PATCH with a removal and then an invalid `replace` of the members left the member.
- **Cause.** The replacement reset the request's list, and its failure then disabled the removal of absent members.
- **Fix.** It drops only the earlier additions.
- **Test.** `TestInvalidReplacementKeepsAnEarlierRemovalOfItsRequest`
