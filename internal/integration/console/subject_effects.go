package console

import (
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

func (b formBuilder) addAssignmentNote(view *form) error {
	text, err := b.describeAssignments(b.GetField("subject"))
	if text != "" {
		view.Notes = append(view.Notes, note{Text: text})
	}
	return err
}

// addDisabledEntitlements names the entitlements that stop working while subject is suspended.
func (b formBuilder) addDisabledEntitlements(view *form, subject string) error {
	suspended, err := b.records.listSuspendedSubjects()
	if err != nil {
		return err
	}
	entitlements, err := fetchMatches(b.records.newEntitlementFetcher(&pb.ListEntitlementsRequest{}), func(e *pb.Entitlement) bool {
		return (entity.Entitlement{Entitlement: e}).IsIssuedBy(subject) || slices.Contains(e.GetApprovers().GetSubjects(), subject)
	})
	for _, e := range entitlements.Items {
		approvers := e.GetApprovers()
		remaining := slices.DeleteFunc(slices.Clone(approvers.GetSubjects()), func(approver string) bool {
			return approver == subject || slices.Contains(suspended, approver)
		})
		if (entity.Entitlement{Entitlement: e}).IsIssuedBy(subject) {
			view.Notes = append(view.Notes, note{Text: "Nobody can request " + e.GetName() + ", which it defined, until it is reinstated."})
		} else if len(remaining) < int(e.GetRequiredApprovals()) && len(approvers.GetGroups())+len(approvers.GetStoredGroups()) == 0 {
			view.Notes = append(view.Notes, note{Text: "No request for " + e.GetName() + " can be approved without it."})
		}
	}
	return err
}
