# After its newest generation was deleted, `backup follow --upload` refused its own prefix

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** the command took a new backup, and then exited with "is from another directory", also after a restart.
- **Cause:** it accepted the bucket's newest generation only if the directory had it, or if it preceded all local ones.
- **Fix:** it also accepts one that lies between two local generations, if the later one has its history. A directory that ends before the bucket is still refused, because another one may have continued the prefix. An empty directory continues it.
- **Test:** `TestUpload`, scenario "a deleted generation stops no upload".
