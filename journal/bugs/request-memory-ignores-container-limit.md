# A pod's memory for requests followed the cores of its host

A model found it by reading the code. No kill was reproduced.

- **Symptom.** On a host with 8 cores, the shipped pod of 4 GiB had two pools of 1 GiB, one in each process, where the manual counted 256 MiB. A flood could come near the limit instead of being shed.
- **Cause.** The size followed `GOMAXPROCS`, which ignores a CPU request.
- **Fix.** A pool takes at most a sixteenth of the memory limit, and at least 256 MiB. The manual counts both.
  The number of concurrent steps still follows the host's cores, which such a pod may use while they are idle. Steps hold only memory of the pool, so on a busy host this is a case of [a shortage of CPU](processor-shortage-stops-checks.md), by reading.
  That is open, and `TestKnownIssueStarvedReplicasRefuseChecks` shows its effect. No test runs a pod.
- **Cost.** With under 2 GiB per core, a caller reaches its share sooner.
- **Test.** `TestSmallContainerOnALargeHostGetsASmallPool`.
