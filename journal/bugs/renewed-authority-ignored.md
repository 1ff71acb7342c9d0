# Certificates were refused when a renewed authority's former certificate expired

An independent model tester of the connectors found it.

- **Symptom.** `ca_file` had an authority and its renewal. A certificate from before the renewal got 401 from the end of the former one.
- **Cause.** Verification stopped at the first instant that gave a chain: the leaf's start, when the renewal was not yet valid.
- **Fix.** It collects the chains of all instants. Taking only the longest would refuse callers until a renewal with a future start begins, so adjoining periods are joined. Such a handshake costs one more verification.
- **Test.** `TestValidityCoversEachCertificateOfARenewedAuthority`.
