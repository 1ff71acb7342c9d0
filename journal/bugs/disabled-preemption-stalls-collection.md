# `GODEBUG=asyncpreemptoff=1` stalled a replica

An independent model tester of the check path found it.

- **Symptom.** With that setting, calls took up to 2.3 s at each garbage collection.
- **Cause.** A loop waits in a raw system call that only the runtime's preemption signal interrupts.
- **Fix.** With the setting, loops give up their processor while they wait, which adds scheduling latency.
- **Cost.** Scheduling latency, only under that setting.
- **Test.** `TestLoopKeepsNoProcessorWithoutPreemptionSignals`.
