# Open: the audit archive drops records at its disk budget

- **Found by:** a model that read the manual, which states that limit.
- **Symptom:** on a disk that is too small for the load, records are dropped before their 90 days. An alert precedes that, and every search and export names the gap.
- **Why no fix exists:** a full disk must drop a record or refuse the write. A revocation must not be refused, and has a record too. Refusing only grants would postpone the drop by stopping production.
  Storage elsewhere is what `audit export --follow` provides.
- **Test:** `TestKnownIssueBudgetDropsRecordsBeforeTheirAge` is expected to fail.
