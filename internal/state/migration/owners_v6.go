package migration

// PurgeLeavesTombstones stores an entity.Tombstone when the purge removes an unexpired grant or membership of a configuration
// file that anyone else has revoked. Without it, a run over an hour after the revocation creates the record again.
var PurgeLeavesTombstones = newRule(Format6, "PurgeLeavesTombstones")
