# After the floor was lowered, `apply` restored a revoked grant

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A run under a time in the future took the item for ended, and released its marker. After the restore, the next run created the grant.
- **Cause.** An ended item skipped the search for its revocation.
- **Fix.** The marker stays for as long as the item is declared.
- **Test.** `TestRevokeByHandIsRememberedAfterTheEndOfItsItem`.
