# One unread response made a replica refuse every caller

Found by a model that tested version 0.5.0.

- **Symptom.** While one caller left a response of 290 MB unread, every check and revoke of the others got `OVERLOADED`.
- **Cause.** The response to a write is charged even beyond the share, because the write has run. That made the free memory negative, from which every share is computed.
- **Fix.** The pool counts what a caller holds beyond its share separately. That excess delays large reservations, and lowers no other share. [The results of a batch](retried-atomic-writes-exhaust-memory.md) are also bounded.
- **Test.** `TestOneCallersExcessRefusesNoOtherCaller`
