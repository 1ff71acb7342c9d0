# The SDK trusted an expired or replaced server key

An earlier model's review had listed it as open.

- **Symptom.** Whoever had a server's key could answer "allowed" until the authority was replaced, also after the certificate's expiry or a `node replace`.
- **Cause.** The SDK ignored the dates, so that a caller with a wrong clock can revoke. Nothing revokes a server certificate.
- **Fix.** A handshake fails after the expiry, by the caller's clock. Unary calls that decide no access then use a connection of their own that ignores it, so revokes and the renewal still work.
  Open connections are not ended: with short-lived certificates, every client would start its handshakes in the same second.
- **Cost.** Checks fail at replicas whose certificates have expired, and on new connections of a caller whose clock is beyond the expiry. The certificates that grantd issues last ten years.
- **Test.** `TestExpiredServerCertificateDecidesNoCheckButTakesARevocation`.

## Open: a replaced key

A thief who answers at a client's endpoints sends what the old machine sent before its replacement, and the client's files are the same. No rule in the client can refuse the one and accept the other.
Only a change of those files helps, which the rotation of the authority is. The manual and `node replace --help` now name it as part of the response to a theft.

| Partial fix | Why it was rejected on paper |
|---|---|
| Discovery lists revoked server keys | The thief answers discovery too. A client that believes any replica's list lets one stolen key revoke the other four. The cluster also does not know which certificate a lost machine had. |
| Trust a key only once another replica confirms it | Clients with one endpoint, behind a balancer or in a site that is cut off would stop. |
| Drop the configured endpoints that the cluster does not list | They can be balancers or other names of a node. |

Two partial fixes are possible, and have not been tried: a list of retired keys that the authority signs, which would protect every client that reaches one honest replica, and short-lived server certificates.

`TestKnownIssueReplacedMachineStillDecidesChecks` shows it.

Version 0.5.0 gives the SDK a signed list of retired server keys: see [the trust record](../decisions/trust-record.md).
