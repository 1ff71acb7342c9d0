package migration

// Rules for the SCIM directory and suspensions.
var (
	// DirectoryWritesHaveEffects says that PutDirectoryEntry creates the stored group of a group, and applies the effects of a user's
	// change.
	DirectoryWritesHaveEffects = newRule(Format3, "DirectoryWritesHaveEffects")
	// AssignmentsAreStored says that the directory stores the groups of each user apart from its memberships.
	AssignmentsAreStored = newRule(Format3, "AssignmentsAreStored")
	// SubjectsHaveHistory says that the directory records which user had a subject, so that the subject's next user inherits nothing.
	SubjectsHaveHistory = newRule(Format3, "SubjectsHaveHistory")
	// CreatorsNeedProvisionerRole says that a provisioner administers the groups that it created only while it has its role.
	CreatorsNeedProvisionerRole = newRule(Format3, "CreatorsNeedProvisionerRole")
	// ProvisionersHaveLargerQuota says that the default quota of a provisioner is a multiple of that of other subjects.
	ProvisionersHaveLargerQuota = newRule(Format3, "ProvisionersHaveLargerQuota")
	// EntriesHaveHistory says that a directory entry stores its removals, replacements and changes of person.
	EntriesHaveHistory = newRule(Format4, "EntriesHaveHistory")
	// EntriesChangePerson says that an inactive entry that gets another external ID passes to another person.
	EntriesChangePerson = newRule(Format4, "EntriesChangePerson")
	// ReadIndexIsEnforced says that a directory write is refused if its member was removed, or its subject released, after its
	// read_index.
	ReadIndexIsEnforced = newRule(Format4, "ReadIndexIsEnforced")
	// UsersShareExternalIDs says that several users may have one external ID, and the subject of a deleted user keeps that ID.
	UsersShareExternalIDs = newRule(Format4, "UsersShareExternalIDs")
	// SuspensionsNameProvisioner says that a suspension stores the provisioner that alone may lift it, and is no evidence of a former
	// user.
	SuspensionsNameProvisioner = newRule(Format4, "SuspensionsNameProvisioner")
	// SuspensionsFollowPerson says that an admin's suspension follows the external ID to another entry, but suspends no last admin.
	SuspensionsFollowPerson = newRule(Format4, "SuspensionsFollowPerson")
	// NewDirectoriesHaveFullHistory says that a directory that starts under this rule takes no suspension as evidence of a former
	// user.
	NewDirectoriesHaveFullHistory = newRule(Format4, "NewDirectoriesHaveFullHistory")
	// ReuseRefusesEarlierCredentials says that a reused subject refuses the credentials from before the reuse, unless they name the
	// new user's ID.
	ReuseRefusesEarlierCredentials = newRule(Format4, "ReuseRefusesEarlierCredentials")
	// ReuseHidesFormerGrants says that the new user of a subject cannot see the grants of the former user.
	ReuseHidesFormerGrants = newRule(Format4, "ReuseHidesFormerGrants")
	// AmbiguousReuseIsRefused says that a new user is refused if only an old suspension suggests that its privileged subject had
	// another user.
	AmbiguousReuseIsRefused = newRule(Format4, "AmbiguousReuseIsRefused")
	// OffboardingIgnoresCase says that the offboarding and the reuse of a name apply to the subjects that differ only in letter case.
	OffboardingIgnoresCase = newRule(Format4, "OffboardingIgnoresCase")
	// InactiveAssignmentsAreCharged says that the assignments of inactive users count toward the provisioner's quota.
	InactiveAssignmentsAreCharged = newRule(Format4, "InactiveAssignmentsAreCharged")
	// AssignmentsArePurgedInSteps says that the purge of a deleted group deletes its assignments one by one, within the purge's
	// budget.
	AssignmentsArePurgedInSteps = newRule(Format4, "AssignmentsArePurgedInSteps")
)
