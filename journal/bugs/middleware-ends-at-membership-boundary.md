# The middleware ended valid requests between two memberships that a deny rule excepts

Found by a model that tested the clients of version 0.6.0.

- **Symptom.** At the change from one on-call shift to the next during a freeze, Python ended 4 of 25 open streams, and Express 2.
- **Cause.** While the decision interval contains that boundary, neither membership is certain, and a check answers `DENIED_BY_RULE`. The Python, TypeScript and Java middleware repeated only `VALIDITY_UNCERTAIN`.
- **Fix.** They also repeat a rule's denial whose interval contains the end of the last allow.
- **Cost.** A scheduled deny rule can end a request one check later, within the same 750 ms as an expiry.
- **Test.** `TestPackages` ("a response crosses a boundary of memberships")
