# `node replace` declared the replacement of a VM `continuous`

Found by a model that tested version 0.5.0.

**Symptom.** The replacement of the only `may-freeze` node got `continuous` without a note, and answered from its lease.

**Cause.** A new machine inherited `host_clock` from the running nodes, although it is a declaration about one machine.

**Fix.** `node add` and `node replace` write `may-freeze` unless `--host-clock continuous` is given, and say so if a running node is `continuous`.
The declarations `independent_callers`, `confirmer_count`, `vmclock_marker_signals_snapshots` and `max_unconfirmed_outage` are no longer taken from a majority if the nodes differ.

**Cost.** Without the flag, each check of a new physical machine takes a round trip.

**Test.** `TestNewMachineIsContinuousOnlyIfTheOperatorDeclaresIt` and `TestSelectSettingsMakesNoDeclarationThatANodeLacks`.
