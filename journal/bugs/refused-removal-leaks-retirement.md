# A refused `node remove` left its signed retirement in the audit log

- **Found by:** a model that reviewed the design of version 0.5.0.
- **Symptom:** an auditor who also held a server key could send that retirement to clients, which then refused the valid node.
- **Cause:** the audit event of a refused write had the whole request.
- **Fix:** with the rule `RefusedRetirementsAreNotAudited`, the event of a refused `PutNode`, `RemoveNode` or `RetireAuthority` omits the retirements.
- **Cost:** a rule of format 6. Earlier events keep theirs.
- **Test:** `TestRefusedWriteLeavesNoSignedRetirementInTheAuditLog`.
