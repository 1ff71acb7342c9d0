# On a slow link, the Go client abandoned each large call until its timeout

Found by a model that tested the [fix for load balancers](balanced-call-waits-for-paused-replica.md), which had caused it.

- **Symptom.** At 2 Mbit/s, `batch`, `list` and `audit export` failed after sending seven times their bytes on 35 connections.
- **Cause.** The probe of an overdue call waited behind that call's own bytes, and a new connection answered at once. The call moved there, and the same happened again.
- **Fix.** A call moves only once, unless it is a single revocation.
- **Second fix.** A model that tested the first found that the call's connection was still replaced, and closed with the call on it after `CallTimeout`. A replaced connection now stays open until its calls have ended.
- **Cost.** On such a link, a large call still loses its first half second. Behind a load balancer, a call whose second replica also stops waits for its timeout.
- **Test.** `TestLargeCallCompletesOnASlowLink`
