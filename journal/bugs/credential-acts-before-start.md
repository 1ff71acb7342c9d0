# A credential that was not valid yet could revoke and suspend

An independent model tester of the connectors found it.

- **Symptom.** An admin's token or certificate that started in 50 minutes suspended a service.
- **Cause.** Apply tested the start only for writes that need a clock.
- **Fix.** From format 4 on, it refuses any write whose entry has an interval that ends before the start. Without a clock the start is still not tested, because valid revokes must work then.
- **Test.** `TestCredentialCannotRevokeBeforeItsStart`.
