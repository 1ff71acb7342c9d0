# A subordinate authority escaped its scope by sending its own certificate

An independent model tester of the connectors found it.

- **Symptom.** `ca_file` limited a root to `user:*` and its subordinate to `partner:*`. A certificate for `user:admin` from the subordinate was accepted if the client sent the full chain.
- **Cause.** Only the lines of the last certificate of a chain applied, and the chain could continue to the root.
- **Fix.** The lines of every authority in the chain apply, for subjects and groups. They are matched by key, so another certificate of that authority is no way around them.
- **Test.** `TestSubordinateAuthorityKeepsItsScopeInAnyChain`.
