# A tenant's batch of action set writes exhausted the memory of every replica

Found by a model that tested version 0.5.0.

- **Symptom.** With 16 deny rules that name a set, a batch of 1,000 `put_action_set` writes took every replica beyond 1.5 GiB. The entries were committed, so each start repeated that.
- **Cause.** Each write stored a complete version of each rule. The check index inserted its actions one at a time into a copy-on-write tree, which retired 550 KiB, and then freed at most 32 blocks.
  The transaction and the feed each held an encoding of every version. The leader had no estimate for the write, so one entry held a thousand of them.
- **Fix.** The index builds the tree in one pass. A transaction encodes only a rule's last version, and ends after the entry that takes it beyond 32 MiB. The feed stops encoding an entry that its log would drop anyway.
  `EstimateSteps` counts the rules that a write changes, so the leader puts few such writes into an entry. No outcome changes, so an earlier log replays with the same results.
- **Test.** `TestEntryOfActionSetWritesTakesBoundedMemory`, `TestEntryBeyondTheLogSizeEndsEarlierCursors`
- **Cost.** A batch that changes a set which deny rules name is paced like other expensive writes.
