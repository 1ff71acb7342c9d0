package state

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

const (
	groupField         = "group"
	memberGroupField   = "member_group"
	maxStoredNameBytes = 256
)

// validateHolder checks the field "subject" and a field for a stored group, of which exactly one must be set.
func validateHolder(subject, field, group string) *apierror.Error {
	switch {
	case group == "":
		return model.ValidateSubject("subject", subject)
	case subject != "":
		return apierror.NewInvalid(field, "cannot be combined with subject")
	default:
		return validateStoredName(field, group)
	}
}

// toMembership takes the index that ended the membership g.
func (g storedGrant) toMembership(revokedIndex uint64) *pb.Membership {
	subject, memberGroup := g.splitHolder()
	return &pb.Membership{
		MembershipId: membershipIDKind.formatID(g.id), Group: g.MemberOf, Subject: subject, MemberGroup: memberGroup,
		NotBefore: g.getValidity().notBefore.ToProto(), ExpiresAt: g.getValidity().expiresAt.ToProto(),
		Issuer: g.Issuer, Reason: g.Reason, CreatedIndex: g.id.GetIndex(), RevokedIndex: revokedIndex,
	}
}

func (g storedGrant) toMembershipChange(kind pb.Change_Kind) *pb.Change {
	subject, memberGroup := g.splitHolder()
	return &pb.Change{
		Kind: kind, Group: g.MemberOf, Subject: subject, MemberGroup: memberGroup, Cascades: memberGroup != "",
		MembershipIds: membershipIDKind.formatIDs(g.id), ExpiresAt: g.getValidity().expiresAt.ToProto(),
	}
}

// groupTable reads groups, and follows memberships in the check index.
type groupTable struct{ *storeReader }

func newGroupKey(name string) []byte { return []byte(string(prefixGroup) + name) }

// getGroup returns an empty value for a name that no group has had.
func (t groupTable) getGroup(name string) *pb.Group {
	group := &pb.Group{}
	t.getValue(newGroupKey(name), group)
	return group
}

// findLiveGroup returns the group that the request's field names, and a refusal if it does not exist or is deleted.
func (t groupTable) findLiveGroup(field, name string) (*pb.Group, *apierror.Error) {
	switch group := t.getGroup(name); {
	case group.CreatedIndex == 0:
		return group, apierror.NewForField(apierror.NotFound, field, "there is no group %s", model.Quote(name))
	case group.DeletedIndex != 0:
		return group, apierror.NewForField(apierror.NotFound, field, "group %s was deleted at index %d", model.Quote(name), group.DeletedIndex)
	default:
		return group, nil
	}
}

func (t groupTable) isAdministrator(caller *wire.Caller, group *pb.Group) bool {
	return t.summary.Access.HasRole(caller, access.RoleAdmin) || t.isAppointed(caller, group)
}

// requireAdministrator tells only an administrator whether the group exists.
func (t groupTable) requireAdministrator(caller *wire.Caller, field, name string) *apierror.Error {
	group, refusal := t.findLiveGroup(field, name)
	if !t.isAdministrator(caller, group) {
		return apierror.NewForField(apierror.PermissionDenied, field,
			"group %s does not exist, or %s is not one of its administrators", model.Quote(name), model.Quote(caller.GetSubject()))
	}
	return refusal
}

// authorizeMembership accepts a caller that may add a member to group. Nesting lets the
// administrators of memberGroup choose members of group, so it needs an administrator of both.
func (t groupTable) authorizeMembership(caller *wire.Caller, group, memberGroup string) *apierror.Error {
	if refusal := t.requireAdministrator(caller, groupField, group); refusal != nil || memberGroup == "" {
		return refusal
	}
	return t.requireAdministrator(caller, memberGroupField, memberGroup)
}

func (s *Summary) getHorizon() model.Horizon { return model.Horizon{Index: s.Index, Floor: s.Floor} }

// findPath returns memberships that lead from member, a result of joinHolder, to group throughout interval.
func (t groupTable) findPath(member, group string, interval model.Interval) (model.Path, bool) {
	return t.graph.FindPath(member, group, t.summary.getHorizon(), interval)
}

// findPathAtFloor is findPath for a caller without a clock.
func (t groupTable) findPathAtFloor(member, group string) (model.Path, bool) {
	return t.findPath(member, group, model.Interval{Earliest: t.summary.Floor, Latest: t.summary.Floor})
}
