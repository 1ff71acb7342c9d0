# Large SCIM requests exhausted a replica's memory

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** Sixteen concurrent bodies of 4 MB, each with many small objects, took 3.6 GiB.
- **Cause.** The handler decoded every body into maps, without a limit on their number.
- **Fix.** The bodies over 8 KiB share a budget of 4 MiB from their decoding until their requests end, and one of 64 MiB for their bytes. Smaller ones, such as a deactivation, do not wait. The first fix waited before it read, and a model that tested it found that this blocks an HTTP/2 connection.
- **Cost.** Large requests to one node run one after another.
- **Test.** `TestLargeBodiesTakeTurnsAndSmallOnesDoNotWait`.
