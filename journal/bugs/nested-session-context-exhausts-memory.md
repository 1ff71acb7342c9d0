# One session request of 2 MiB took 600 MiB

Found by a model that tested version 0.5.0.

- **Symptom.** A registration whose context had 260,000 nested lists was refused only after 2 to 5 s, and eight of them took 3.5 GiB.
- **Cause.** Session streams, and every added gRPC service, used the generated decoder without the checks of `Protobuf.Decode`. It has no limit on recursion.
- **Fix.** All of them use `Protobuf.Decode`, which now also limits the depth and refuses groups. Only the Envoy adapter takes bytes, and scans them itself.
- **Test.** `TestSessionRequestsHaveTheLimitsOfChecks`
- **Cost.** A request that cannot be decoded, such as one with a context over 4 KiB or an unknown field, ends its stream instead of one registration.
