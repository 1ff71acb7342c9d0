# Envoy checks with nested metadata exhausted a replica's memory

Found by a model that tested version 0.5.0.

- **Symptom.** 1,000 concurrent checks of 35 KiB, whose metadata had 4,900 nested lists, took a replica beyond 2 GiB.
- **Cause.** Beyond 32 levels the adapter let the protobuf library decode and encode the request, outside any step and with a stack of several MiB. `ParseContext` also decoded a context before it tested the depth.
- **Fix.** The adapter scans up to 100 levels without decoding, in a step, and denies deeper requests and protobuf groups. The library gets only requests of up to 64 KiB that repeat a singular field.
  `ParseContext` counts levels and values first.
- **Test.** `TestNestedAndWideRequestsAreNotDecoded`, `TestParseContextRefusesDeepAndWideTextBeforeDecoding`
- **Cost.** A request whose metadata has more than about 30 nested objects is denied.
