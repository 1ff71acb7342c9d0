# An atomic batch of revokes was refused during a clock outage

- **Found by:** a model that compared the guarantees with those of version 0.5.0.
- **Symptom:** an atomic batch with only revokes and removals of members got the clock's error, so the access remained, although P4 says that revokes need no clock.
- **Cause:** the kind of a write decided whether it needs the clock, and the kind `atomic_write` can also add access.
- **Fix:** with the rule `AtomicRemovalsNeedNoClock`, it runs without a clock if each step would. The leader schedules it like a revocation, and admits it below the reserves. A precondition that a record has not expired asks for the time, so it still needs a clock. One with `absent` does not, if it holds by the floor.
- **Cost:** a rule of format 6.
- **Test:** `TestAtomicWriteThatOnlyRemovesAccessNeedsNoClock`.
