# Replaying the later of two exports first left former names

- **Found by:** a model's random test of two restores, with a simulated provider and both orders of the exports.
- **Symptom:** an entry that the later history had renamed back to its name in the newer backup got the earlier export's name. If each export renamed a group to a name that only the other freed, both replays failed, also when repeated.
- **Cause:** the first rename looked like no change, so no receipt ordered it. In the second case, the refused rename had a receipt, which stopped the other export from moving that group.
- **Fix:** the receipts list each entry that both the cluster and the export wrote after the fork. If another export is needed, each renamed group first gets a temporary name.
  An entry can keep it until the later export is replayed again, which the command asks for.
- **Cost:** one more write for each such group, and 16 bytes in a receipt for each such entry.
- **Failed attempt:** deleting a restored user whose name the export gives to another subject. It deleted users that the provider still had.
- **Test:** `TestNoEntryKeepsAFormerNameAfterTwoRestores`. Before these fixes and those for recreated entries, 398 of 4,000 cases failed; afterwards, none of 20,000.
