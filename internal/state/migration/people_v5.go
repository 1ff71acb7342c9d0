package migration

var (
	// PeopleHaveIDs groups subjects into people. A person counts once in approvals, and a suspension
	// covers all its subjects. An external ID that is only a nickname identifies no person.
	PeopleHaveIDs = newRule(Format5, "PeopleHaveIDs")
	// UncertainHolderHasDormantRights applies when SCIM activates a user that may be either the earlier holder of its
	// subject or a new hire. The subject's rights are neither kept nor deleted, but wait for an admin's ConfirmPerson.
	UncertainHolderHasDormantRights = newRule(Format5, "UncertainHolderHasDormantRights")
)
