# Five machines from before the first boot founded an empty cluster

Found by a model that read the manual, the journal and the tests.

- **Symptom.** All five machines were provisioned again from the output of `init`. They served without any grant, suspension or revoked certificate.
- **Cause.** Their files equal those of a real first boot, which needed no operator.
- **Fix.** Disks without a history count as unverified under every setting, so the first boot waits for `confirm-disks`. Its certificate names a subject that one process drew at its start, so it cannot be replayed. `dev up` and `demo` give the confirmation themselves.
  In version 0.5.0, provisioning that repeated that command still founded an empty cluster. The command now refuses a first boot while the deployment's directory has the file `founded`, which its first run writes.
- **Cost.** One command, with `ca.key`, for each new cluster. A restart before the first entry needs it again, after the deletion of that file. A copy of the directory from before the first boot has no such record.
- **Tests.** `TestMachinesFromBeforeTheFirstBootFoundNoCluster`, with a mutant, and `TestConfirmDisksRefusesASecondFirstBoot`.
