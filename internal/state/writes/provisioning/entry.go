package provisioning

import (
	"cmp"
	"strconv"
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
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/state/writes/groups"
)

// provisioningReason is the reason of the writes that follow from a change of the entries.
const provisioningReason = "SCIM"

func requireProvisioner(e *execution.Context) *apierror.Error {
	return e.Authorize(access.ChangeDirectory, access.Cluster)
}

type putEntryOperation struct{ *pb.PutDirectoryEntryRequest }

// NewPutDirectoryEntry returns the operation of Write.PutDirectoryEntry.
func NewPutDirectoryEntry(request *pb.PutDirectoryEntryRequest) execution.Operation {
	return putEntryOperation{request}
}

func (o putEntryOperation) ValidateRequest() *apierror.Error {
	entry := o.GetEntry()
	return cmp.Or(
		validation.ValidateEntryKind("entry.kind", entry.GetKind()),
		validation.ValidateStoredName("entry.entry_id", entry.GetEntryId()),
		model.ValidateText("entry.name", entry.GetName(), validation.MaxStoredNameBytes),
		model.ValidateSubject("entry.name", entry.GetName()),
		model.ValidateText("entry.external_id", entry.GetExternalId(), validation.MaxStoredNameBytes),
		model.ValidateSubject("entry.target", entry.GetTarget()),
	)
}

// ValidateProposal applies the rules for a new group or member to a target that may become one.
func (o putEntryOperation) ValidateProposal() *apierror.Error {
	const field = "entry.target"
	switch entry := o.Entry; {
	case entry.Kind == pb.DirectoryEntry_GROUP && entry.Revision == 0:
		return cmp.Or(validation.ValidateStoredName(field, entry.Target), validation.ValidateUnpadded(field, entry.Target))
	case entry.Kind == pb.DirectoryEntry_USER && entry.Active:
		return cmp.Or(model.ValidateSubjectWildcards(field, entry.Target), validation.ValidateUnpadded(field, entry.Target))
	default:
		return nil
	}
}

func (o putEntryOperation) FindFormat3Feature() string {
	switch {
	case o.GetEntry().GetIncomplete():
		return "entry.incomplete"
	case strings.Contains(o.GetEntry().GetName(), "*"):
		return `a "*" in entry.name`
	default:
		return ""
	}
}

func (o putEntryOperation) FindFormat4Feature() string {
	if o.GetReplacesMembers() {
		return "replaces_members"
	}
	return findReadIndexFeature(o.GetReadIndex())
}

func findReadIndexFeature(readIndex uint64) string {
	if readIndex != 0 {
		return "read_index"
	}
	return ""
}

func (o putEntryOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	entry, entries := proto.CloneOf(o.Entry), e.GetEntryTable(o.Entry.Kind)
	previous := entries.GetEntry(pb.DirectoryEntry_ENTRY_ID, entry.EntryId)
	createsGroup := e.HasRule(migration.DirectoryWritesHaveEffects) && entry.Kind == pb.DirectoryEntry_GROUP && previous.Revision == 0
	describeEntry(e.Change, entry)
	if refusal := requireProvisioner(e); refusal != nil {
		return refusal
	}
	if createsGroup {
		entry.Target = chooseGroupName(e, entry.Target)
		describeEntry(e.Change, entry)
	}
	refusal := entries.CheckEntry(previous, entry)
	if entry.Active && !previous.Active {
		refusal = cmp.Or(refusal, e.CheckNoLaterRemoval(entry, "", o.ReadIndex))
	}
	if entry.Kind == pb.DirectoryEntry_USER && previous.Revision == 0 {
		refusal = cmp.Or(refusal, e.CheckNoLaterRelease(entry.Target, o.ReadIndex))
	}
	switch {
	case refusal != nil:
	case createsGroup:
		refusal = provideStoredGroup(e, entry.Target)
	case entry.Kind == pb.DirectoryEntry_GROUP:
	case e.HasRule(migration.DirectoryWritesHaveEffects):
		return putUser(e, previous, entry)
	case entry.Active && e.IsSuspendedByProvisioner(entry.Target, e.Caller.GetSubject()):
		reinstateSubject(e, entry.Target)
	}
	if refusal == nil {
		e.Directory.PutProvisionedEntry(previous, entry)
		if o.ReplacesMembers {
			e.Directory.RecordReplacement(entry)
		}
	}
	return refusal
}

// provideStoredGroup creates the group, unless an admin has handed it over by making the caller one of its administrators.
func provideStoredGroup(e *execution.Context, name string) *apierror.Error {
	if e.Groups.RequireAdministrator(e.Caller, validation.GroupField, name) == nil {
		return nil
	}
	request := &pb.CreateGroupRequest{
		Group:  name,
		Admins: &pb.Principals{Subjects: []string{e.Caller.GetSubject()}},
		Reason: provisioningReason,
	}
	_, refusal := e.ExecuteDerivedWrite(&pb.Write{Operation: &pb.Write_CreateGroup{CreateGroup: request}},
		groups.NewCreateGroup(request).ExecuteWrite)
	return refusal
}

type deleteEntryOperation struct {
	*pb.DeleteDirectoryEntryRequest
}

// NewDeleteDirectoryEntry returns the operation of Write.DeleteDirectoryEntry.
func NewDeleteDirectoryEntry(request *pb.DeleteDirectoryEntryRequest) execution.Operation {
	return deleteEntryOperation{request}
}

func (o deleteEntryOperation) ValidateRequest() *apierror.Error {
	return cmp.Or(validation.ValidateEntryKind("kind", o.GetKind()), validation.ValidateStoredName("entry_id", o.GetEntryId()))
}

func (o deleteEntryOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := requireProvisioner(e); refusal != nil {
		return refusal
	}
	entry := e.GetEntryTable(o.Kind).GetEntry(pb.DirectoryEntry_ENTRY_ID, o.EntryId)
	if entry.Revision == 0 {
		e.HasNoEffect = true
		return nil
	}
	describeEntry(e.Change, entry)
	e.Directory.DeleteProvisionedEntry(entry)
	return nil
}

type deprovisionOperation struct{ *pb.DeprovisionRequest }

// NewDeprovision returns the operation of Write.Deprovision.
func NewDeprovision(request *pb.DeprovisionRequest) execution.Operation {
	return deprovisionOperation{request}
}

func (o deprovisionOperation) ValidateRequest() *apierror.Error {
	if o.GetKeepEntry() && o.GetKind() != pb.DirectoryEntry_USER {
		return apierror.NewInvalid("keep_entry", "needs the kind USER, and the kind is %s", o.GetKind())
	}
	return cmp.Or(validation.ValidateEntryKind("kind", o.GetKind()), validation.ValidateStoredName("entry_id", o.GetEntryId()))
}

// ExecuteWrite takes no revision, so no concurrent change of the entry can refuse it or make it miss the target.
func (o deprovisionOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	entry, refusal := e.GetEntryTable(o.Kind).FindEntry("entry_id", o.EntryId)
	if refusal := cmp.Or(requireProvisioner(e), refusal); refusal != nil {
		return refusal
	}
	describeEntry(e.Change, entry)
	grantee := entry.Target
	if o.Kind == pb.DirectoryEntry_USER {
		refusal = deprovisionUser(e, entry, o.KeepEntry)
	} else {
		grantee, refusal = model.GetGroupKey(entry.Target), deprovisionGroup(e, entry)
	}
	e.RecordRemoval(
		removals.DescribeMatch(&pb.Removal{}, "deprovisioned %s, and ended its grants and memberships", entity.QuoteGrantee(grantee)),
	)
	return refusal
}

// deprovisionGroup accepts an entry whose stored group an admin has deleted.
func deprovisionGroup(e *execution.Context, entry *pb.DirectoryEntry) *apierror.Error {
	if _, absence := e.Groups.FindLiveGroup(validation.GroupField, entry.Target); absence == nil {
		request := &pb.DeleteGroupRequest{Group: entry.Target, Reason: provisioningReason}
		write := &pb.Write{Operation: &pb.Write_DeleteGroup{DeleteGroup: request}}
		if _, refusal := e.ExecuteDerivedWrite(write, groups.NewDeleteGroup(request).ExecuteWrite); refusal != nil {
			return refusal
		}
	}
	e.Directory.DeleteProvisionedEntry(entry)
	return nil
}

func (deprovisionOperation) DescribeRemoval(_ *removals.Reporter, result *pb.WriteResult) *pb.Removal {
	return result.GetRemoval()
}

// assignmentOperation is what adding and removing a member by ID have in common.
type assignmentOperation struct{ *pb.DirectoryMemberRequest }

func (o assignmentOperation) ValidateRequest() *apierror.Error {
	return cmp.Or(
		validation.ValidateStoredName("group_id", o.GetGroupId()),
		validation.ValidateEntryKind("member_kind", o.GetMemberKind()),
		validation.ValidateStoredName("member_id", o.GetMemberId()),
	)
}

func (o assignmentOperation) FindFormat4Feature() string {
	if o.GetInReplacement() {
		return "in_replacement"
	}
	return findReadIndexFeature(o.GetReadIndex())
}

// resolveTargets returns the stored group and the member that the IDs stand for at this write.
func (o assignmentOperation) resolveTargets(e *execution.Context) (*pb.RemoveMemberRequest, *apierror.Error) {
	group, groupRefusal := e.GetEntryTable(pb.DirectoryEntry_GROUP).FindEntry("group_id", o.GroupId)
	member, memberRefusal := e.GetEntryTable(o.MemberKind).FindEntry("member_id", o.MemberId)
	targets := &pb.RemoveMemberRequest{Group: group.Target, Reason: provisioningReason}
	if o.MemberKind == pb.DirectoryEntry_USER {
		targets.Subject = member.Target
	} else {
		targets.MemberGroup = member.Target
	}
	return targets, cmp.Or(requireProvisioner(e), groupRefusal, memberRefusal)
}

type addAssignmentOperation struct{ assignmentOperation }

// NewAddDirectoryMember returns the operation of Write.AddDirectoryMember.
func NewAddDirectoryMember(request *pb.DirectoryMemberRequest) execution.Operation {
	return addAssignmentOperation{assignmentOperation{request}}
}

// ExecuteWrite is idempotent. A user that is inactive or suspended gets only the assignment.
func (o addAssignmentOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	targets, refusal := o.resolveTargets(e)
	if refusal != nil {
		return refusal
	}
	e.Change = &pb.Change{Group: targets.Group, Subject: targets.Subject, MemberGroup: targets.MemberGroup}
	if refusal := e.Groups.AuthorizeMembership(e.Caller, targets.Group, targets.MemberGroup); refusal != nil {
		return refusal
	}
	if o.ReadIndex != 0 && e.HasRule(migration.ReadIndexIsEnforced) {
		member := e.GetEntryTable(o.MemberKind).GetEntry(pb.DirectoryEntry_ENTRY_ID, o.MemberId)
		if refusal := cmp.Or(
			e.CheckNoLaterRemoval(member, targets.Group, o.ReadIndex), e.CheckNoLaterReplacement(o.DirectoryMemberRequest),
		); refusal != nil {
			return refusal
		}
	}
	addition := newProvisionedAddition(targets)
	if o.MemberKind == pb.DirectoryEntry_USER {
		// A replacement can repeat the members that the provider has read, and so does not show that the group is the present holder's.
		if o.InReplacement && isDormantMember(e, o.MemberId, targets.Group) {
			e.HasNoEffect = true
			return nil
		}
		return addAssignment(e, e.GetUserTable().GetEntry(pb.DirectoryEntry_ENTRY_ID, o.MemberId), addition)
	}
	if hasProvisionedMembership(e, addition) {
		e.HasNoEffect = true
		return nil
	}
	return groups.NewAddMember(addition).ExecuteWrite(e)
}

type removeAssignmentOperation struct{ assignmentOperation }

// NewRemoveDirectoryMember returns the operation of Write.RemoveDirectoryMember.
func NewRemoveDirectoryMember(request *pb.DirectoryMemberRequest) execution.Operation {
	return removeAssignmentOperation{assignmentOperation{request}}
}

func (o removeAssignmentOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	targets, refusal := o.resolveTargets(e)
	if refusal == nil {
		e.Outcome.Result, refusal = e.ExecuteDerivedWrite(&pb.Write{Operation: &pb.Write_RemoveMember{RemoveMember: targets}},
			groups.NewRemoveMember(targets).ExecuteWrite)
	}
	e.HasNoEffect = !e.Outcome.Result.GetRemoval().GetMatched()
	return refusal
}

func (o removeAssignmentOperation) DescribeRemoval(_ *removals.Reporter, result *pb.WriteResult) *pb.Removal {
	removal := proto.CloneOf(result.GetRemoval())
	if !removal.GetMatched() {
		return removals.DescribeNoMatch("entry %q had no active membership in the group of entry %q", o.MemberId, o.GroupId)
	}
	return removals.DescribeMatch(removal, "ended %s of entry %q in the group of entry %q",
		removals.FormatCount(removal.MembershipCount, "membership"), o.MemberId, o.GroupId)
}

func describeEntry(change *pb.Change, entry *pb.DirectoryEntry) {
	if entry.Kind == pb.DirectoryEntry_USER {
		change.Subject = entry.Target
	} else {
		change.Group = entry.Target
	}
}

// chooseGroupName appends the log index to the name of a deleted stored group, or of one whose entry has been renamed.
// Entitlements and scripts can still refer to that name, and must not reach the new group.
func chooseGroupName(e *execution.Context, name string) string {
	if e.Groups.GetGroup(name).DeletedIndex == 0 &&
		e.GetEntryTable(pb.DirectoryEntry_GROUP).GetEntry(pb.DirectoryEntry_TARGET, name).Revision == 0 {
		return name
	}
	suffix := "~" + strconv.FormatUint(e.Summary.Index, 10)
	return strings.ToValidUTF8(name[:min(len(name), validation.MaxStoredNameBytes-len(suffix))], "") + suffix
}
