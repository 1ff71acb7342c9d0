# The removal of a misspelled subject exited with 0

- **Found by:** a model that read the manual.
- **Symptom:** a script went on after `revoke-subject user:alcie`, and Alice kept her access.
- **Cause:** the command treated an unknown subject like one whose grants had just expired.
- **Fix:** if nothing matched, it looks for a retained grant or membership, a role or a SCIM user, and exits with 1 without one. The write comes first, so nothing delays it.
- **Cost:** an upgrade step: a script that removes subjects without any access needs `--allow-unknown`. So does a `batch`, which makes the same search and names the first unknown subject.
- **Remains:** the API reports only `removal.matched`, as a trade-off. An error would fail the documented suspension of a subject before its first grant, and programs that repeat a removal. `TestKnownIssueRemovalOfAMisspelledSubjectSucceeds` is expected to fail.
- **Rejected:** failing whenever nothing matched, which also stops a script after an expiry or on its second run.
- **Test:** `TestRemovalOfAMisspelledSubjectFails`, `TestBatchWithAMisspelledSubjectFails`, and `test/operator_input_test.go`.
