# A delegate's session missed a membership of its delegator

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the session ended at the old end of a membership that its grant's condition required of the delegator, although that was renewed.
- **Cause:** a new or renewed membership queued only the sessions of its holder.
- **Fix:** it also queues each session whose search has read a delegator's groups. That includes a session that relies on another grant, because the delegated one fails at present.
- **Test:** `TestMembershipOfTheDelegatorExtendsASession`, and a condition with a required group in `TestUpdatesAgreeWithChecksAfterRandomWrites`.
