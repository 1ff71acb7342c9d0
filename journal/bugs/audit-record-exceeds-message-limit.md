# One audit record exceeded gRPC's default message size

- **Symptom:** one batch revoked hundreds of grants with many long actions, and `Watch` and `ExportAudit` sent over 4 MiB at once.
- **Cause:** both send whole records, because cursors and hashes count records, and a record had no limit.
- **Fix:** from format 5, apply starts another record after 512 KiB of events. An entry could already have several. Older records are hashed, and keep their size.
- **Test:** `TestBatchOfLargeRevocationsIsSplitAmongWatchAndExportResponses`.
