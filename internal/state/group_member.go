package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// maxParallelMembershipCount applies to one member in one group. It bounds the work of a removal.
const maxParallelMembershipCount = 64

// memberRequest names a member of a group.
type memberRequest interface {
	GetGroup() string
	GetSubject() string
	GetMemberGroup() string
}

func getMember(request memberRequest) string {
	return joinHolder(request.GetSubject(), request.GetMemberGroup())
}

func validateMemberRequest(request memberRequest) *apierror.Error {
	return cmp.Or(
		validateStoredName(groupField, request.GetGroup()),
		validateHolder(request.GetSubject(), memberGroupField, request.GetMemberGroup()),
	)
}

type addMemberOperation struct{ *pb.AddMemberRequest }

func (o addMemberOperation) validate() *apierror.Error {
	return cmp.Or(validateMemberRequest(o), model.ValidateSubjectWildcards("subject", o.GetSubject()),
		validateValidity(o), requireEnd(o, "membership"), validateImport(o))
}

func (o addMemberOperation) execute(e *execution) *apierror.Error {
	e.change.Group, e.change.MemberGroup = o.Group, o.MemberGroup
	if refusal := e.groups.authorizeMembership(e.caller, o.Group, o.MemberGroup); refusal != nil {
		return refusal
	}
	period, refusal := resolveValidity(o, validity{notBefore: e.summary.Floor}, e.summary.Floor)
	if refusal = cmp.Or(refusal, o.checkMember(e)); refusal != nil {
		return refusal
	}
	created := o.newMembership(e, e.caller.GetSubject(), period)
	quotas, refusal := quotaCharger{e}.chargeRecord(created, nil)
	if refusal != nil {
		return refusal
	}
	if refusal := e.admitImport(o); refusal != nil {
		return refusal
	}
	e.putQuotas(quotas)
	addMembership(e, created)
	return nil
}

func (o addMemberOperation) newMembership(e *execution, issuer string, period validity) storedGrant {
	return storedGrant{e.newGrantID(), &wire.StoredGrant{
		Subject: getMember(o), MemberOf: o.Group, NotBeforeUnixNanos: int64(period.notBefore), ExpiresAtUnixNanos: int64(period.expiresAt),
		Issuer: issuer, Reason: o.Reason,
	}}
}

func addMembership(e *execution, created storedGrant) {
	e.grantWriter.addRecord(created)
	e.change, e.outcome.Result = created.toMembershipChange(pb.Change_MEMBER_ADDED), &pb.WriteResult{Membership: created.toMembership(0)}
}

// checkMember refuses a suspended subject, a cycle, and a membership beyond a limit.
func (o addMemberOperation) checkMember(e *execution) *apierror.Error {
	member, horizon := getMember(o), e.summary.getHorizon()
	switch {
	case e.summary.Access.IsSuspended(member):
		return apierror.NewForField(apierror.FailedPrecondition, "subject", "%s is suspended and cannot join a group", quoteHolder(member))
	case len(e.graph.ListMemberships(member, o.Group, horizon)) >= maxParallelMembershipCount:
		return apierror.NewForField(apierror.LimitExceeded, groupField, "%s already has the limit of %d memberships of group %s; renew one",
			quoteHolder(member), maxParallelMembershipCount, model.Quote(o.Group))
	}
	return e.graph.CheckMembership(member, o.Group, horizon)
}

type removeMemberOperation struct{ *pb.RemoveMemberRequest }

func (o removeMemberOperation) validate() *apierror.Error { return validateMemberRequest(o) }

// authorizeCaller lets a subject leave, and the administrators of either group end a nesting.
// It accepts a deleted group, whose memberships count toward their members' limits until the purge.
func (o removeMemberOperation) authorizeCaller(e *execution) *apierror.Error {
	group := e.groups.getGroup(o.Group)
	if o.Subject == e.caller.GetSubject() || group.CreatedIndex != 0 && e.groups.isAdministrator(e.caller, group) ||
		o.MemberGroup != "" && e.groups.isAppointed(e.caller, e.groups.getGroup(o.MemberGroup)) {
		return nil
	}
	return e.groups.requireAdministrator(e.caller, groupField, o.Group)
}

// execute changes only the member's own memberships. Checks and delegations that depend on them end through the check index.
func (o removeMemberOperation) execute(e *execution) *apierror.Error {
	e.change.Group, e.change.MemberGroup = o.Group, o.MemberGroup
	if refusal := o.authorizeCaller(e); refusal != nil {
		return refusal
	}
	ids := e.graph.ListMemberships(getMember(o), o.Group, e.summary.getHorizon())
	slices.SortFunc(ids, model.ID.Compare)
	for _, id := range ids {
		if membership, exists := e.grants.findMembership(id); exists {
			e.grantWriter.revokeRecord(membership)
		}
	}
	wasAssigned := assignmentWriter{e}.removeAssignment(o.Subject, o.Group)
	e.hasNoEffect = len(ids) == 0 && !wasAssigned
	if len(ids) > 0 {
		e.change.Kind, e.change.MembershipIds, e.change.Cascades = pb.Change_MEMBER_REMOVED, membershipIDKind.formatIDs(ids...), true
	}
	// A caller without a role must not be able to store blocks for any number of names.
	if len(ids) > 0 || e.summary.Access.HasRole(e.caller, access.RoleAdmin) {
		e.imports.blockImports(getMemberBlock(o))
	}
	e.recordRemoval(&pb.Removal{Matched: len(ids) > 0, MembershipCount: uint32(len(ids)), RemainingPath: o.findRemainingPath(e)})
	return nil
}

func (o removeMemberOperation) findRemainingPath(e *execution) (groups []string) {
	remaining, _ := e.groups.findPathAtFloor(getMember(o), o.Group)
	for _, id := range remaining.Memberships {
		membership, _ := e.grants.findMembership(id)
		groups = append(groups, membership.MemberOf)
	}
	return groups
}

func (o removeMemberOperation) describeRemoval(_ *removalReporter, result *pb.WriteResult) *pb.Removal {
	removal, member := proto.CloneOf(result.GetRemoval()), quoteHolder(getMember(o))
	if removal.Matched {
		describeMatch(removal, "ended %s of %s in group %q, and any delegation that depended on it",
			formatCount(removal.MembershipCount, "membership"), member, o.Group)
	} else {
		removal.Description = describeNoMatch("%s was not a direct member of group %q; names are matched exactly", member, o.Group).Description
	}
	if len(removal.RemainingPath) > 0 {
		removal.Description += fmt.Sprintf("; it is still a member through %q", strings.Join(removal.RemainingPath, " > "))
	}
	return removal
}
