# A CA file that could not be recorded kept its earlier scope

An independent model tester of the server's fixes found it.

- **Symptom.** With a Latin-1 line or over 512 KiB of lines, five equal files refused a newly permitted subject indefinitely.
- **Cause.** The write of [the new record](restored-file-widens-scope.md) was invalid, so the narrower one stayed. It was a regression of that fix.
- **Fix.** Patterns that match no valid name are left out. A file that is too large deletes the record, and logs that if there was one.
- **Cost.** With over 500 KiB of lines, a restored file can widen a scope again.
- **Test.** `TestFileThatCannotBeRecordedWholeLeavesNoEarlierRecord`.
