# A request could be approved after its entitlement's lowered timeout

- **Found by:** an independent model tester of the model.
- **Symptom:** a pending request kept its deadline, although every narrowing is documented to revoke it.
- **Cause:** `approval_timeout` was missing from the comparison.
- **Fix:** from format 4, lowering it is a narrowing.
- **Cost:** as for any lost narrowing, `replay-audit` revokes the entitlement.
- **Test:** `TestUpdateKeepsRunningAccessAsItIs`.
