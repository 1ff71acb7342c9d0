# The SDK resent an addition after its refused removal

Found by an independent model tester of the clients' fixes.

- **Symptom.** `remove_member` got `NOT_FOUND`, because the group's creation had failed temporarily. The resent writes then added the member.
- **Cause.** Only a removal that might have succeeded held earlier writes back.
- **Fix.** Any finished removal does.
- **Test.** `TestBatchResendsNoWritePastARefusedRemoval`
