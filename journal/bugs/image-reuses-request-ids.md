# A memory image acknowledged a write with another write's result

**Found by** a model that ran new simulator seeds with exact memory images, while it built the sync leases.

**How it showed.** A replica resumed from an image that was 65 ms old. It then acknowledged a new delegation with the result of a revoke, although the
delegation never ran. A revoke could be acknowledged in the same way, and a result with more writes than the new call would have crashed the replica.
It was not reproduced on processes, because the tests cannot copy the memory of one.

**Cause.** A replica finds the results of its calls in the log by its incarnation and a request ID, which was a counter. An image repeats both. A call
that the machine had forwarded after the image was taken thus answered the image's next call.

**Fix.** The request ID is a 48-bit hash of the counter, the caller and the operation IDs. A random ID would not do, because an image repeats the generator too.

**Cost.** About 5 more bytes in the log for each call, and one hash. The time was not measured.

**Test.** `TestImageTakesNoResultOfAForgottenCall`.
