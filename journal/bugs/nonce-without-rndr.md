# On ARM, the nonce against memory images came from clock jitter alone

- **Found by:** a model that reviewed version 0.5.0.
- **Symptom:** none was seen. The jitter's entropy had not been measured, so two resumes of one image might have drawn the same nonce.
- **Cause:** package `entropy` used only the instruction `RDRAND` of x86.
- **Fix:** on Linux, it uses `RNDR` where the processor has it. Processors without either instruction, such as Graviton 2, still depend on the jitter.
- **Test:** `TestProcessorAloneMakesResultsDiffer`, which was skipped on ARM. It was run under QEMU's emulation, not on an ARM machine.
