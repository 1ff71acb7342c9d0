# A rotated peer key voided `saved_mark_beyond_restore`

- **Found by:** an independent model tester of the core.
- **Symptom:** with a site down, a voter rebooted after it got the files of `node rotate`, and before its replica had loaded them. It did not resume, so the three voters refused.
- **Cause:** a mark of another peer key counted as [a copy from a replaced machine](copied-data-directory.md).
- **Fix:** such a mark is the machine's own if it was written and is read under the declaration, and the disk's node list has both keys for this node. A replacement never lists both. Without the declaration, nothing has changed.
- **Cost:** the key no longer exposes a declared mark that was copied to a second machine during a rotation. The declaration excludes that copy, and no key exposes it outside a rotation.
- **Limit:** the node still rejoins if its disk lacks the rotation, or has a `retire-keys` that ran before the replica's restart. That disk lists one key, as after a replacement.
- **Tests:** `TestRebootDuringAKeyRotationResumesWithAMarkBeyondRestore` and `TestOnlyADeclaredMarkOutlastsAKeyRotation`.

The first test initially made the declaration on one voter only. That voter resumed and then rejoined, also without a rotation: it had lost its link counters, so it ignored the others as possible memory images.
The manual had omitted that condition.
