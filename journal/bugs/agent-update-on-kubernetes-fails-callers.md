# Each update of the agents' DaemonSet failed their callers

- **Found by:** a model that reviewed the known issues of version 0.5.0.
- **Symptom:** all calls on a machine failed from the stop of its old agent pod until the new one listened.
- **Cause:** only systemd kept the sockets open, and a second agent could not start while the first had them.
- **Fix:** the DaemonSet has `maxSurge`. With `--takeover-link`, an agent listens under private names, and renames hard links to them over the public paths once it is ready.
  Every 100 ms it also takes a path that nobody serves, which covers a successor that fails. The startup probe uses a link to the pod's own socket, because the old agent would otherwise answer it and let a broken update spread.
- **Test:** `TestAgentTakeoverFailsNoCaller`.
- **Cost:** a second agent pod on each machine during an update. The update from version 0.5.0 still has a gap of up to 100 ms, because that agent deletes the paths when it stops.
- **Still open:** a paused or crashed agent, and a pod that is deleted without a successor, fail their callers.
