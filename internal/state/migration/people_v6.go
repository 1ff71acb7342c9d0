package migration

var (
	// PeopleAreFoundByEveryKey finds a person by the external ID with its domain, by that of a deleted user, by the token IDs
	// of all its subjects, and by any letter case of a linked subject. A SCIM write that would exceed its subjects is refused.
	PeopleAreFoundByEveryKey = newRule(Format6, "PeopleAreFoundByEveryKey")
	// EverySpellingIsRecorded refuses a grant, membership, request or role for a letter case beyond the limit.
	// Without it, the write succeeds and an offboarding misses that spelling.
	EverySpellingIsRecorded = newRule(Format6, "EverySpellingIsRecorded")
	// ReinstatementsKeepOffboarding lets ReinstateSubject end the suspension of a subject that SCIM has offboarded only on request.
	ReinstatementsKeepOffboarding = newRule(Format6, "ReinstatementsKeepOffboarding")
	// SuspensionsExcludeFromEveryone makes a grant to everyone answer REVOKED for a suspended subject.
	SuspensionsExcludeFromEveryone = newRule(Format6, "SuspensionsExcludeFromEveryone")
	// ReactivationsAwaitConfirmation makes the assigned groups of every reactivated user dormant, and refuses its earlier
	// credentials, until ConfirmPerson. Without it, that needs a changed external ID.
	ReactivationsAwaitConfirmation = newRule(Format6, "ReactivationsAwaitConfirmation")
	// ImportBlocksCoverReusedNames keeps an unfinished import from giving access to any letter case of an offboarded
	// subject, and to or through a group that reuses the name of a deleted one.
	ImportBlocksCoverReusedNames = newRule(Format6, "ImportBlocksCoverReusedNames")
	// DormantMembersAreListed keeps a user among the assigned users of its dormant groups, so that a provider can remove it.
	// A replacement of the members that names the user leaves the group dormant.
	DormantMembersAreListed = newRule(Format6, "DormantMembersAreListed")
	// ApprovalsNeedKnownHolders counts a certificate beside a sign-in in one request only once an admin has said who holds the certificate.
	ApprovalsNeedKnownHolders = newRule(Format6, "ApprovalsNeedKnownHolders")
	// EveryWriteRecordsTokenIDs records the IDs of a caller's token with any executed write, and not only a request or an approval.
	EveryWriteRecordsTokenIDs = newRule(Format6, "EveryWriteRecordsTokenIDs")
	// SuspensionsFollowNicknames suspends a new user with the nickname and the domain of another that an admin has suspended.
	SuspensionsFollowNicknames = newRule(Format6, "SuspensionsFollowNicknames")
	// CorrectedExternalIDsSeparate makes a user another person once it no longer has the external ID that alone joined it with others.
	CorrectedExternalIDsSeparate = newRule(Format6, "CorrectedExternalIDsSeparate")
	// ChangesOfPersonOffboardLinks suspends the linked subjects of a person whose last active user passes to another person.
	ChangesOfPersonOffboardLinks = newRule(Format6, "ChangesOfPersonOffboardLinks")
	// LinksOutlastUncertainty keeps the links of a subject that a user takes in a write that needs a confirmation or changes its person.
	// A reactivation under a suspended subject makes the assigned groups dormant.
	LinksOutlastUncertainty = newRule(Format6, "LinksOutlastUncertainty")
	// InactiveUsersSuspendLinks suspends the links of a subject that an inactive user takes, and those of an inactive user
	// that neither a link nor an external ID connects to an active one of its person. A suspension that a user inherits covers its new links.
	InactiveUsersSuspendLinks = newRule(Format6, "InactiveUsersSuspendLinks")
	// SubjectsFromIDsIdentifyPeople makes a user whose subject is formed from a generated ID the person that last had that ID.
	SubjectsFromIDsIdentifyPeople = newRule(Format6, "SubjectsFromIDsIdentifyPeople")
	// OldestActivationsAreMerged merges the two oldest unconfirmed activations of a user at the limit, instead of refusing another.
	OldestActivationsAreMerged = newRule(Format6, "OldestActivationsAreMerged")
)
