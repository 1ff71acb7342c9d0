# A repeated `add_member` undid the atomic removal that followed it

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** in a repeated batch `[add_member, atomic_write{remove_member}]`, the addition ran after the removal, and the member kept its access.
- **Cause:** `getEffect` classed every atomic write as a replacement, and an addition is ordered only against removals.
- **Fix:** `listChanges` gives each step of an atomic write its own effect. The leader, the SDK and the command line all use it.
- **Tests:** `TestAtomicWriteIsClassifiedLikeItsStep`.
