# A large request got OVERLOADED on an idle replica

An independent model tester of the check path found it.

- **Symptom.** A batch of revocations arrived while small checks held three quarters of the memory. They ended after 0.5 s, but the batch failed after 10 s.
- **Cause.** Only the release of a large reservation examined the waiters.
- **Fix.** The pool counts how much must be released before any waiter fits, and examines them then. Doing so at every release would be quadratic under overload.
- **Test.** `TestReservationIsGrantedWhenSmallRequestsEnd`.
