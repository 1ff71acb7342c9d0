# `node sync` could leave a `config.json` that the replica cannot read

Found by a model that tested version 0.5.0.

**Symptom.** Run as root with umask 027, the command left a file of root with mode 0640. The replica ignored it silently, and its next start failed.

**Cause.** `config.ReplaceFile` renamed a new file over the old one, with the caller's owner and umask.

**Fix.** Every replaced file that is not private keeps its owner, group and mode. If the caller cannot keep them and a reader would lose access, the command fails and changes nothing.
A running replica logs a configuration file that it cannot read.

**Test.** `TestReplacedFileKeepsItsOwnerAndMode`.
