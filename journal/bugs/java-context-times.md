# The Java SDK sent a `Date` in a context as local text

Found by a model that tested version 0.5.0.

- **Symptom.** A condition on that time failed. An `OffsetDateTime` or a `ZonedDateTime` threw an exception of Gson.
- **Cause.** Only `Instant` had a JSON form of its own.
- **Fix.** These types and `Calendar` are sent as instants. A value without a JSON form throws `RefusedException`.
- **Test.** `testTimesInAContext` in `ClientTest.java`.
