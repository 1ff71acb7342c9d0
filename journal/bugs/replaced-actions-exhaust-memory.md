# A tenant's replaced actions exhausted the memory of every replica

- **Found by:** a model that tested the fixes for version 0.6.0.
- **Symptom:** each batch of 900 `put_action_set` writes with 256 new actions added about 80 MiB, until a replica exceeded 2 GiB.
- **Cause:** the check index keeps each replaced action for one to two minutes, for its readers. No quota counted those actions, and the memory reserve did not refuse their writes.
- **Fix:** each replica gives a caller a budget of 32 MiB of actions, which refills at 512 KiB a second, and answers `OVERLOADED` while it is empty. One call may overdraw it.
  An admin is exempt. Below a reserve, `put_action_set` is refused like a grant, which also covers admins, many tenants and a caller that uses every replica.
- **Cost:** the budget also counts the actions that a set already has, unless the put repeats the previous one of its batch. Below a reserve, only `remove_actions` narrows a set.
- **Tests:** `TestReplacedActionsAreLimitedForEachCaller`, `TestPutOfAnActionSetNeedsTheReserves`.
