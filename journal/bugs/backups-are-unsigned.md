# Open: backups are not signed

- **Found by:** a model that read the manual, which promises no signature.
- **Symptom:** whoever can replace a backup and its digest controls the restored cluster. Accidental damage is detected.
- **Why it was not fixed:** a fix is possible, at a cost. The backups of all three releases are unsigned, and must restore with their documented command. A forger would write such a file, so a signature protects nothing until a restore refuses them.
  It also needs a key that outlives the nodes' rotations and the disaster, which is a new feature. An operator gets the same protection by keeping the file's `sha256sum` with `ca.key`.
- **Test:** `TestKnownIssueRestoreAcceptsABackupThatNoNodeWrote` is expected to fail.
