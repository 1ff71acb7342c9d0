# A subject and every checker read the reason of a revoke

- **Found by:** a model that reviewed what explanations disclose.
- **Symptom:** `explain` showed the reason of a `revoke` or a `remove-member`, and the subject's own audit search did too.
- **Cause:** only the reasons for removing a whole subject or group were hidden.
- **Fix:** both hide it from all but auditors and the caller that gave it.
- **Test:** `TestOnlyAuditorsReadTheReasonOfARevokeOrOfAMemberRemoval`.
