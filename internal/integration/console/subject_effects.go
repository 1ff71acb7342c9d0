package console

import (
	"cmp"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/entity"
)

// describeAssignments names the groups that a reinstatement or an activation gives back to subject. It returns "" without any.
func (b formBuilder) describeAssignments(subject string) (string, error) {
	response, err := b.groups.ListDirectoryEntries(b.request.Context(), &pb.ListDirectoryEntriesRequest{
		Kind: pb.DirectoryEntry_USER, Attribute: pb.DirectoryEntry_TARGET, Values: []string{subject},
	})
	if isDenied(err) {
		return "", nil
	}
	if len(response.GetAssignedGroups()) == 0 {
		return "", err
	}
	return fmt.Sprintf("The identity provider has assigned it to %s: %s. Those memberships return when it is reinstated "+
		"or the provider activates it, unless it is removed from those groups.",
		formatCount(len(response.AssignedGroups), "group"), formatExamples(response.AssignedGroups, escapeInvisible)), nil
}

// listPersonSubjects returns the subject in the URL, and then the other subjects of its person, and names those in view.
func (b formBuilder) listPersonSubjects(view *form) ([]string, error) {
	subject := b.GetField("subject")
	person, err := b.fetchPerson(subject)
	others := listOtherSubjects(person, subject)
	if len(others) > 0 {
		view.Facts = append(view.Facts, fact{"Also applies to the same person's", joinList(others)})
	}
	return append([]string{subject}, others...), err
}

// addPersonRights names the roles, administered groups and assignments of each of subjects, of which the first is that in the URL.
func (b formBuilder) addPersonRights(view *form, subjects []string) (err error) {
	for index, subject := range subjects {
		addNote := func(text string) {
			if index > 0 {
				text = "Subject " + escapeInvisible(subject) + ": " + text
			}
			view.Notes = append(view.Notes, note{Text: text})
		}
		assignments, assignmentsError := b.describeAssignments(subject)
		if assignments != "" {
			addNote(assignments)
		}
		roles, rolesError := b.records.listRoles(subject)
		if len(roles) > 0 {
			addNote(fmt.Sprintf("It has %s: %s.", formatCount(len(roles), "role"), formatExamples(roles, (*pb.RoleBinding).GetRole)))
		}
		groups, groupsError := b.records.listAdministeredGroups(subject)
		if len(groups.Items) > 0 {
			names := formatExamples(groups.Items, func(g *pb.Group) string { return escapeInvisible(g.GetName()) })
			addNote(fmt.Sprintf("It administers %s: %s.", groups.FormatCount("group"), names))
		}
		err = cmp.Or(err, assignmentsError, ignoreDenial(rolesError), ignoreDenial(groupsError))
	}
	return err
}

// addDisabledEntitlements names the entitlements that stop working while subjects are suspended.
func (b formBuilder) addDisabledEntitlements(view *form, subjects []string) error {
	suspended, err := b.records.listSuspendedSubjects()
	if err != nil {
		return err
	}
	isAffected := func(subject string) bool { return slices.Contains(subjects, subject) }
	entitlements, err := fetchMatches(b.records.newEntitlementFetcher(&pb.ListEntitlementsRequest{}), func(e *pb.Entitlement) bool {
		return slices.ContainsFunc(subjects, entity.Entitlement{Entitlement: e}.IsIssuedBy) ||
			slices.ContainsFunc(e.GetApprovers().GetSubjects(), isAffected)
	})
	for _, e := range entitlements.Items {
		approvers := e.GetApprovers()
		remaining := slices.DeleteFunc(slices.Clone(approvers.GetSubjects()), func(approver string) bool {
			return isAffected(approver) || slices.Contains(suspended, approver)
		})
		if slices.ContainsFunc(subjects, entity.Entitlement{Entitlement: e}.IsIssuedBy) {
			view.Notes = append(view.Notes, note{Text: "Nobody can request " + e.GetName() + ", which it defined, until it is reinstated."})
		} else if len(remaining) < int(e.GetRequiredApprovals()) && len(approvers.GetGroups())+len(approvers.GetStoredGroups()) == 0 {
			view.Notes = append(view.Notes, note{Text: "No request for " + e.GetName() + " can be approved without it."})
		}
	}
	return err
}
