# The tracing of `exec` truncated the output of its command

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** `python3 -u` under `exec` wrote 65,536 of 1,000,000 bytes to a slow pipe and exited with 0. `epoll_wait` failed with `EINTR`, and programs with `-fsanitize=address` failed.
- **Cause:** the kernel discards an ignored signal only for a task without a tracer, so such a signal interrupted blocking calls.
- **Fix:** `exec` and `supervise` trace only with `--trace`. [The decision](../decisions/exec-tracing.md) lists the other options.
- **Test:** `TestIgnoredSignalDoesNotShortenAWriteOfTheCommand`.
- **Cost:** by default, the descendants of a command survive if both processes of `exec` are killed at once, as in version 0.4.0.
