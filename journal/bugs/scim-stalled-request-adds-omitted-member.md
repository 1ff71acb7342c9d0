# A stalled SCIM request added a member that a later PUT omitted

Found by an independent model tester of the connectors.

- **Symptom.** A PUT or PATCH of a group stalled, a later PUT without one of its members succeeded, and the first request then added that member.
- **Cause.** Only a removal refused an earlier addition, and the later PUT had nothing to remove.
- **Fix.** From format 4, a replacement first records itself in the group's history, and then lists the members. Apply refuses an addition whose request arrived before another request's record, and SCIM answers 409.
  If the record cannot be written, the request still removes members.
- **Cost.** One more write and audit record for each replacement. Of two replacements that overlap, both can get 409 if they add members.
- **Rejected.** Ordering requests by their arrival index, which is equal for two that arrive without a write in between.
- **Test.** `internal/integration/scim/stalled_replacement_test.go`
