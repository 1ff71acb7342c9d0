# Twelve anonymous probes of 5 bytes blocked all large requests

An independent model tester of the check path found it.

- **Symptom.** Health checks from 12 addresses announced 32 MiB each and sent nothing more. An admin's batch of revocations got `OVERLOADED`.
- **Cause.** An anonymous call reserved its announced size, although it could never send over 64 KiB.
- **Fix.** Its message is limited to 4 KiB, and reserves nothing. A larger one now gets `LIMIT_EXCEEDED` instead of a closed connection.
- **Cost.** A health probe of over 4 KiB is refused.
- **Test.** `TestAnnouncedHealthRequestReservesNoMemory`.
