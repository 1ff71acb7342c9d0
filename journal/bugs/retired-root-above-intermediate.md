# Retiring a root refused nobody if its intermediate was trusted too

An independent model tester of the connectors found it.

- **Symptom.** With a partner's root and intermediate in `ca_file`, `authority retire` of the root succeeded, and the partner's clients kept their access.
- **Cause.** A caller named only the issuers of its verified chain, which ends at the first trusted certificate.
- **Fix.** It also names the authorities of the file that are above that one. That alone ended once the operator removed the root from the file, as `doctor` advises, so the command also retires the trusted authorities below it.
- **Test.** `TestCallerNamesTheRootAboveATrustedIntermediate` and `TestRetiringARootRetiresItsTrustedIntermediate`.

A model that tested the fix found a regression: retiring a former root also retired a new root that it had cross-signed. The lineage now ends at a key that is trusted as self-signed (`TestTrustedRootDoesNotDependOnItsCrossSigner`).
