# Five machines from before the first boot founded an empty cluster

Found by a model that read the manual, the journal and the tests.

- **Symptom.** All five machines were provisioned again from the output of `init`. They served without any grant, suspension or revoked certificate.
- **Cause.** Their files equal those of a real first boot, which needed no operator.
- **Fix.** Disks without a history count as unverified under every setting, so the first boot waits for `confirm-disks`. Its certificate names a subject that one process drew at its start, so it cannot be replayed. `dev up` and `demo` give the confirmation themselves.
- **Cost.** One command, with `ca.key`, for each new cluster. A restart before the first entry needs it again.
- **Test.** `TestMachinesFromBeforeTheFirstBootFoundNoCluster`, with a mutant.
