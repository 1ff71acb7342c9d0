package migration

// PurgeLeavesTombstones stores an entity.Tombstone when the purge removes an unexpired grant or membership of a configuration
// file that anyone else has revoked. Without it, a run over an hour after the revocation creates the record again.
var PurgeLeavesTombstones = newRule(Format6, "PurgeLeavesTombstones")

// OwnerReleasesNeedNoClock lets a SetOwner without a new owner run during a clock outage. Without it, a run of a configuration file
// that removes a role then leaves that role's marker, and the next run takes the removal for one by hand.
var OwnerReleasesNeedNoClock = newRule(Format6, "OwnerReleasesNeedNoClock")
