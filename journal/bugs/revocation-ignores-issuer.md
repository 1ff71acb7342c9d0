# Revoking a certificate also refused another authority's

An independent model tester of the connectors found it.

- **Symptom.** Two authorities had each issued the number 1000. Revoking one refused both, permanently.
- **Cause.** A revocation named only the serial number, which is unique only for one issuer.
- **Fix.** From format 4 on it can name the authority: `certificate revoke --issuer FILE`. Without that it still covers all, because guessing the authority could leave a stolen certificate valid. Once a cluster has such a revocation, each authentication costs an allocation and a lookup for each issuer.
- **Test.** `TestRevocationWithAnIssuerSparesTheSameSerialNumberOfAnother`.

The tester's script passes with that flag, for which it has a variable.
