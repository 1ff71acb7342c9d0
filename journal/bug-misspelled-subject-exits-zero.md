# The removal of a misspelled subject exited with 0

- **Found by:** a model that read the manual.
- **Symptom:** a script went on after `revoke-subject user:alcie`, and Alice kept her access.
- **Cause:** the command treated an unknown subject like one whose grants had just expired.
- **Fix:** if nothing matched, it looks for a retained grant or membership, a role or a SCIM user, and exits with 1 without one. The write comes first, so nothing delays it.
- **Cost:** an upgrade step: a script that removes subjects without any access needs `--allow-unknown`. The API and `batch` still report only `removal.matched`, because a retry must return the same result.
- **Rejected:** failing whenever nothing matched, which also stops a script after an expiry or on its second run.
- **Test:** `TestRemovalOfAMisspelledSubjectFails`, and `test/operator_input_test.go`.
