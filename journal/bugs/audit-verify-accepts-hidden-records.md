# `audit verify` accepted a copy that hid records from searches

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** after someone had cleared a segment's filter and updated its checksums, `audit verify --last-hash` succeeded, and searches of the copy and of a restored cluster omitted its records.
- **Cause:** no hash covers the filter or the header, and only the records were verified.
- **Fix:** `VerifySummary` requires that the filter has the search keys of each record, and that the header covers its sequence and time. `audit verify`, `audit export`, `backup verify` and the restore call it. Comparing with a rebuilt segment was rejected, because the filters of earlier versions have fewer keys. If the header says that the segment has the keys of past lookups, those that version 0.5.0 added are required too, and so are the header's flags. The ends of cascades do not follow from the records, and the manual says so.
- **Test:** `TestVerificationRefusesASegmentThatHidesItsRecords`, `TestVerificationRefusesAHeaderThatHidesAChangeOfPolicy`, `TestSummaryMustShowEachGrantToPastLookups`.
- **Remains:** the ends of cascades. Three fixes were considered, and none was built. The hash chain cannot cover the ends, because each voter resolves them after apply, at a cost that no entry bounds. Deriving them from the records needs every live grant, which a copy lacks once the retention has dropped a record, and a false alarm would stop a restore. A signature by the sealing voter would work, but needs a new segment format and that voter's key for as long as the copy is kept. No smaller fix exists: whoever can change the ends can also recompute any unsigned digest in the copy, so the verifier needs a value from outside it. Its only such value is `--last-hash`, and bringing the ends under that hash later would take a new kind of log entry. `TestKnownIssueVerificationAcceptsASegmentWithoutItsCascadeEnds` is expected to fail.
