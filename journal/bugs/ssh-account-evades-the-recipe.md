# An SSH account could leave processes to cron or systemd

- **Found by:** a model that reviewed the documented limits.
- **Symptom:** a job of cron, `at`, `systemd-run --user` or a container engine kept running after the login's access had ended.
- **Cause:** those services start the process, so it is no descendant of `supervise`.
- **Fix:** `grantd-ssh-admit` refuses an account other than `root` that may use one of them, and names the setting. `exec` alone is still no sandbox.
- **Test:** `TestSSHRefusesAnAccountThatCanStartProcessesElsewhere`, with stand-ins for `crontab`, `at` and `systemctl`.
- **Cost:** a host must deny those services to its engineers before it installs the new script.
