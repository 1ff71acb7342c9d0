package groups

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
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/removals"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/state/writes/grants"
	"polaris.example/grantd/internal/state/writes/quota"
	"polaris.example/grantd/internal/wire"
)

// maxParallelMembershipCount applies to one member in one group. It bounds the work of a removal.
const maxParallelMembershipCount = 64

type memberRequest interface {
	entity.MemberRequest
	validation.OwnerRequest
}

func validateMemberRequest(request memberRequest) *apierror.Error {
	return cmp.Or(
		validation.ValidateOwner(request),
		validation.ValidateStoredName(validation.GroupField, request.GetGroup()),
		validation.ValidateGrantee(request.GetSubject(), validation.MemberGroupField, request.GetMemberGroup()),
	)
}

type addMemberOperation struct{ *pb.AddMemberRequest }

// NewAddMember returns the operation of Write.AddMember.
func NewAddMember(request *pb.AddMemberRequest) execution.Operation {
	return addMemberOperation{request}
}

func (o addMemberOperation) ValidateRequest() *apierror.Error {
	return cmp.Or(validateMemberRequest(o), model.ValidateSubjectWildcards("subject", o.GetSubject()),
		validation.ValidateValidity(o), validation.RequireEnd(o, "membership"), grants.ValidateImport(grants.ImportedMembership(o)))
}

func (o addMemberOperation) FindFormat5Feature() string { return validation.FindOwnerFeature(o) }

func (o addMemberOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	e.Change.Group, e.Change.MemberGroup = o.Group, o.MemberGroup
	if refusal := e.Groups.AuthorizeMembership(e.Caller, o.Group, o.MemberGroup); refusal != nil {
		return grants.PreferAlreadyImported(e, grants.ImportedMembership(o), refusal)
	}
	period, refusal := entity.ResolveValidity(o, entity.Validity{NotBefore: e.Summary.Floor}, e.Summary.Floor)
	refusal = cmp.Or(refusal, e.CheckSubjectIsNoGroup("subject", o.Subject, "member_group (--member-group)"))
	refusal = cmp.Or(refusal, e.Spellings.CheckSpelling(o.Subject, e.Caller.GetSubject(), false))
	if refusal = cmp.Or(refusal, CheckMember(e, o.AddMemberRequest)); refusal != nil {
		return grants.PreferAlreadyImported(e, grants.ImportedMembership(o), refusal)
	}
	created := NewMembership(e, o.AddMemberRequest, e.Caller.GetSubject(), period)
	quotas, refusal := quota.ChargeRecord(e, created, nil)
	if refusal != nil {
		return grants.PreferAlreadyImported(e, grants.ImportedMembership(o), refusal)
	}
	if refusal := grants.AdmitImport(e, grants.ImportedMembership(o)); refusal != nil {
		return refusal
	}
	e.Quotas.PutQuotas(quotas)
	AddMembership(e, created)
	return nil
}

// NewMembership returns the record for an authorized request, with the ID of the current position.
func NewMembership(e *execution.Context, request *pb.AddMemberRequest, issuer string, period entity.Validity) entity.Grant {
	return entity.Grant{ID: e.NewGrantID(), StoredGrant: &wire.StoredGrant{
		Subject: entity.GetMember(
			request,
		),
		MemberOf:           request.Group,
		NotBeforeUnixNanos: int64(period.NotBefore),
		ExpiresAtUnixNanos: int64(period.ExpiresAt),
		Issuer:             issuer,
		Reason:             request.Reason,
		Owner:              request.Owner,
	}}
}

// AddMembership stores created, and makes it the result and the audited change of the current write.
func AddMembership(e *execution.Context, created entity.Grant) {
	if notBefore := created.GetValidity().NotBefore; e.HasRule(migration.VoidApprovalsStayVoid) && notBefore < e.Summary.Floor ||
		e.HasRule(migration.GroupDeletionsKeepApprovals) && notBefore > e.Summary.Floor {
		created.CreatedUnixNanos = int64(e.Summary.Floor)
	}
	e.Grants.AddRecord(created)
	e.Change = created.ToMembershipChange(pb.Change_MEMBER_ADDED)
	e.Outcome.Result = &pb.WriteResult{Membership: created.ToMembership(0)}
}

// CheckMember refuses a suspended subject, a cycle, and a membership beyond a limit.
func CheckMember(e *execution.Context, request *pb.AddMemberRequest) *apierror.Error {
	member, horizon := entity.GetMember(request), e.Summary.GetHorizon()
	switch {
	case e.Summary.Access.IsSuspendedInAnyCase(member):
		return apierror.NewForField(apierror.FailedPrecondition, "subject",
			"%s is suspended and cannot join a group", entity.QuoteGrantee(member))
	case e.AtomicPass == execution.FinalPass:
		// The trial has judged the graph before the atomic write, which nests at most one group.
		return nil
	case len(e.Graph.ListMemberships(member, request.Group, horizon)) >= maxParallelMembershipCount:
		return apierror.NewForField(apierror.LimitExceeded, validation.GroupField,
			"%s already has the limit of %d memberships of group %s; renew one", entity.QuoteGrantee(member), maxParallelMembershipCount,
			model.Quote(request.Group))
	}
	if refusal := e.Graph.CheckMembership(member, request.Group, horizon); refusal != nil {
		return refusal
	}
	return countTrialGroup(e, member, request.Group)
}

// countTrialGroup applies the limit on the groups of member to the sum of the steps of an atomic write, which name distinct groups.
func countTrialGroup(e *execution.Context, member, group string) *apierror.Error {
	horizon := e.Summary.GetHorizon()
	if e.AtomicPass != execution.TrialPass || !e.HasRule(migration.AtomicWritesCountOwnGroups) ||
		len(e.Graph.ListMemberships(member, group, horizon)) > 0 {
		return nil
	}
	if addedCount := e.TrialGroupCounts[member]; addedCount > 0 && e.Graph.IsAtGroupLimit(member, addedCount, horizon) {
		return apierror.NewForField(apierror.LimitExceeded, validation.GroupField,
			"with the earlier writes of the batch, %s is a direct member of %d groups, which is the limit",
			entity.QuoteGrantee(member), model.MaxDirectGroups)
	}
	e.TrialGroupCounts[member]++
	return nil
}

type removeMemberOperation struct{ *pb.RemoveMemberRequest }

// NewRemoveMember returns the operation of Write.RemoveMember.
func NewRemoveMember(request *pb.RemoveMemberRequest) execution.Operation {
	return removeMemberOperation{request}
}

func (o removeMemberOperation) ValidateRequest() *apierror.Error { return validateMemberRequest(o) }

func (o removeMemberOperation) FindFormat5Feature() string { return validation.FindOwnerFeature(o) }

// authorizeCaller lets a subject leave, and the administrators of either group end a nesting.
// It accepts a deleted group, whose memberships count toward their members' limits until the purge.
func (o removeMemberOperation) authorizeCaller(e *execution.Context) *apierror.Error {
	group := e.Groups.GetGroup(o.Group)
	if o.Subject == e.Caller.GetSubject() || group.CreatedIndex != 0 && e.Groups.IsAdministrator(e.Caller, group) ||
		o.MemberGroup != "" && e.Groups.IsListedAdministrator(e.Caller, e.Groups.GetGroup(o.MemberGroup)) {
		return nil
	}
	return e.Groups.RequireAdministrator(e.Caller, validation.GroupField, o.Group)
}

// ExecuteWrite changes only the member's own memberships. Checks and delegations that depend on them end through the check index.
func (o removeMemberOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	e.Change.Group, e.Change.MemberGroup = o.Group, o.MemberGroup
	if refusal := o.authorizeCaller(e); refusal != nil {
		return refusal
	}
	ids := e.Graph.ListMemberships(entity.GetMember(o), o.Group, e.Summary.GetHorizon())
	if o.Owner != "" {
		ids = slices.DeleteFunc(ids, func(id model.ID) bool {
			membership, _ := e.Grants.FindMembership(id)
			return membership.GetOwner() != o.Owner
		})
	}
	slices.SortFunc(ids, model.ID.Compare)
	for _, id := range ids {
		if membership, exists := e.Grants.FindMembership(id); exists {
			e.Grants.RevokeRecord(membership, e.NewRevocation())
		}
	}
	wasAssigned := false
	if o.Owner == "" {
		wasAssigned = e.Directory.RemoveAssignment(o.Subject, o.Group)
		e.Directory.RecordMemberRemoval(o)
	}
	e.HasNoEffect = len(ids) == 0 && !wasAssigned
	if len(ids) > 0 {
		e.Change.Kind = pb.Change_MEMBER_REMOVED
		e.Change.MembershipIds = entity.MembershipIDKind.FormatIDs(ids...)
		e.Change.Cascades = true
		grants.RevokeDependents(e, tables.DependencyTarget{Group: o.Group, Member: entity.GetMember(o)}, ids...)
	}
	// A caller without a role must not be able to store blocks for any number of names.
	if len(ids) > 0 || e.IsAuthorized(access.ExceedQuota, access.Cluster) {
		e.Imports.BlockImports(grants.GetMemberBlock(o))
	}
	if e.HasRule(migration.DeletedGroupReportsNoRemoval) && e.Groups.GetGroup(o.Group).DeletedIndex != 0 {
		e.RecordRemoval(&pb.Removal{}) // The deletion has ended the access.
		return nil
	}
	e.RecordRemoval(&pb.Removal{Matched: len(ids) > 0, MembershipCount: uint32(len(ids)), RemainingPath: o.findRemainingPath(e)})
	return nil
}

func (o removeMemberOperation) findRemainingPath(e *execution.Context) (groups []string) {
	remaining, _ := e.Groups.FindPathAtFloor(entity.GetMember(o), o.Group)
	for _, id := range remaining.Memberships {
		membership, _ := e.Grants.FindMembership(id)
		groups = append(groups, membership.MemberOf)
	}
	return groups
}

func (o removeMemberOperation) DescribeRemoval(_ *removals.Reporter, result *pb.WriteResult) *pb.Removal {
	removal, member := proto.CloneOf(result.GetRemoval()), entity.QuoteGrantee(entity.GetMember(o))
	if removal.Matched {
		removals.DescribeMatch(removal, "ended %s of %s in group %q, and any delegation that depended on it",
			removals.FormatCount(removal.MembershipCount, "membership"), member, o.Group)
	} else {
		removal.Description = removals.DescribeNoMatch(
			"%s was not a direct member of group %q; names are matched exactly",
			member,
			o.Group,
		).Description
	}
	if len(removal.RemainingPath) > 0 {
		removal.Description += fmt.Sprintf("; it is still a member through %q", strings.Join(removal.RemainingPath, " > "))
	}
	return removal
}
