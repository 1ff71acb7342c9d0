# An earlier profile update undid a deactivation

Found by an independent model tester of the connectors.

- **Symptom.** A PUT with the unchanged `active: true`, sent 10 ms before a deactivation, left 24 to 29 of 30 users active.
- **Cause.** The revision refused the stale write, but the handler read the entry again and repeated the activation.
- **Fix.** From format 4, each request notes the log index before it reads its body, and its writes carry that as `read_index`. An entry stores the index of its last deactivation, and a later one wins. The other attributes are still stored.
- **Cost.** One more local read for each SCIM write.
- **Test.** `TestEarlierRequestDoesNotUndoAnOffboarding`
