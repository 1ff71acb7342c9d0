# Retiring a root refused nobody if its intermediate was trusted too

An independent model tester of the connectors found it.

- **Symptom.** With a partner's root and intermediate in `ca_file`, `authority retire` of the root succeeded, and the partner's clients kept their access.
- **Cause.** A caller named only the issuers of its verified chain, which ends at the first trusted certificate.
- **Fix.** It also names the authorities of the file that are above that one. A root that is not in the file stays unknown, because a retirement stores only the hash of a key; the manual says to retire the intermediate then.
- **Test.** `TestCallerNamesTheRootAboveATrustedIntermediate`.
