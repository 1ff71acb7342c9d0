# With an empty directory, `backup follow` copied nothing while its bucket was unreachable

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the command logged the error and took no backup, although the directory is promised to keep everything until it is uploaded.
- **Cause:** it needed the number of the bucket's newest generation before it created one.
- **Fix:** it copies into generations with provisional numbers, which a file `provisional` marks. Once it has read the bucket, it checks the history and renames them. The audit archive waits for the bucket, because the voters keep it.
- **Test:** `TestUpload`, scenario "a new directory copies during an outage".
