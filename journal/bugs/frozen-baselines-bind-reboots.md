# Two frozen voters bound machines that rebooted in turn

Found by the simulator, in a sweep that a model ran.

- **Symptom.** In 1 of 10,000 simulator seeds, every interval stayed 4 s wide after all faults had ended. With a freeze of over 5 s, all five refuse until `accept-time`.
- **Cause.** A rebooted voter that heard only two frozen voters took their baselines. Its copy then counted as a third voter's, so the next reboots took it too.
- **Fix.** Such a copy is provisional. It protects its own replica, is not saved, and counts for no other. It is discarded once three voters turn out to have rebooted without having seen a step, which is the outcome of three reboots at once.
- **Cost.** A step that begins while three machines are down, which all reboot, is followed also if they return one at a time. Before, that depended on the order of their messages.
- **Rejected.** Requiring the two baselines to overlap would pass the seed, but two frozen voters copy each other. Hiding the copy from peers lets a second reboot forget a step (`TestTwoRebootsForgetNoStepWhileVotersAreMissing`).
- **Test.** `TestFrozenBaselinesBindNoMachinesThatRebootInTurn`, with two mutants.
