# A padded stream message held an event loop

An independent model tester of the check path suspected it, and a unit test showed it.

- **Symptom.** Parsing a valid message of 32 MiB took about 0.25 s, in which its loop would serve no other caller.
- **Cause.** Protobuf lets a field repeat. The decoder of streams lacked the limit of 800,000 values, and a loop does not interrupt it.
- **Fix.** A message may have 64 fields besides its checks. A check over 4 KiB, which no valid one reaches without padding, fails alone with `LIMIT_EXCEEDED`. Other calls on a loop have at most 32 KiB.
- **Test.** `TestStreamMessageCannotBePaddedWithHeaderFields`, `TestOversizedStreamCheckFailsAlone`
