package state

import (
	"cmp"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
)

// directoryReason is the reason of the writes that follow from a change of the directory.
const directoryReason = "SCIM"

func requireProvisioner(e *execution) *apierror.Error {
	return e.summary.Access.RequireRole(e.caller, access.RoleProvisioner, "change the directory")
}

type putDirectoryEntryOperation struct{ *pb.PutDirectoryEntryRequest }

func (o putDirectoryEntryOperation) validate() *apierror.Error {
	entry := o.GetEntry()
	return cmp.Or(
		validateDirectoryKind("entry.kind", entry.GetKind()),
		validateStoredName("entry.entry_id", entry.GetEntryId()),
		model.ValidateText("entry.name", entry.GetName(), maxStoredNameBytes),
		model.ValidateSubject("entry.name", entry.GetName()),
		model.ValidateText("entry.external_id", entry.GetExternalId(), maxStoredNameBytes),
		model.ValidateSubject("entry.target", entry.GetTarget()),
	)
}

// validateProposal applies the rules for a new group or member to a target that may become one.
func (o putDirectoryEntryOperation) validateProposal() *apierror.Error {
	const field = "entry.target"
	switch entry := o.Entry; {
	case entry.Kind == pb.DirectoryEntry_GROUP && entry.Revision == 0:
		return cmp.Or(validateStoredName(field, entry.Target), validateUnpadded(field, entry.Target))
	case entry.Kind == pb.DirectoryEntry_USER && entry.Active:
		return cmp.Or(model.ValidateSubjectWildcards(field, entry.Target), validateUnpadded(field, entry.Target))
	default:
		return nil
	}
}

func (o putDirectoryEntryOperation) findFormat3Feature() string {
	switch {
	case o.GetEntry().GetIncomplete():
		return "entry.incomplete"
	case strings.Contains(o.GetEntry().GetName(), "*"):
		return `a "*" in entry.name`
	default:
		return ""
	}
}

func (o putDirectoryEntryOperation) execute(e *execution) *apierror.Error {
	entry, directory := proto.CloneOf(o.Entry), directoryTable{e.storeReader, o.Entry.Kind}
	previous := directory.getEntry(pb.DirectoryEntry_ENTRY_ID, entry.EntryId)
	createsGroup := e.hasFormat3() && entry.Kind == pb.DirectoryEntry_GROUP && previous.Revision == 0
	describeDirectoryEntry(e.change, entry)
	if refusal := requireProvisioner(e); refusal != nil {
		return refusal
	}
	if createsGroup {
		entry.Target = directory.chooseGroupName(entry.Target)
		describeDirectoryEntry(e.change, entry)
	}
	refusal := directory.checkEntry(previous, entry)
	switch {
	case refusal != nil:
	case createsGroup:
		refusal = provideStoredGroup(e, entry.Target)
	case entry.Kind == pb.DirectoryEntry_GROUP:
	case e.hasFormat3():
		return userWriter{e}.putUser(previous, entry)
	case entry.Active && e.isSuspendedByProvisioner(entry.Target):
		reinstateSubject(e, entry.Target)
	}
	if refusal == nil {
		e.storeDirectoryEntry(previous, entry)
	}
	return refusal
}

// chooseGroupName appends the log index to the name of a deleted stored group, or of one whose entry has been renamed.
// Entitlements and scripts can still refer to that name, and must not reach the new group.
func (t directoryTable) chooseGroupName(name string) string {
	if t.groups.getGroup(name).DeletedIndex == 0 && t.getEntry(pb.DirectoryEntry_TARGET, name).Revision == 0 {
		return name
	}
	suffix := "~" + strconv.FormatUint(t.summary.Index, 10)
	return strings.ToValidUTF8(name[:min(len(name), maxStoredNameBytes-len(suffix))], "") + suffix
}

// provideStoredGroup creates the group, unless an admin has handed it over by making the caller one of its administrators.
func provideStoredGroup(e *execution, name string) *apierror.Error {
	if e.groups.requireAdministrator(e.caller, groupField, name) == nil {
		return nil
	}
	request := &pb.CreateGroupRequest{Group: name, Admins: &pb.Principals{Subjects: []string{e.caller.GetSubject()}}, Reason: directoryReason}
	_, refusal := e.executeDerivedWrite(&pb.Write{Operation: &pb.Write_CreateGroup{CreateGroup: request}})
	return refusal
}

type deleteDirectoryEntryOperation struct {
	*pb.DeleteDirectoryEntryRequest
}

func (o deleteDirectoryEntryOperation) validate() *apierror.Error {
	return cmp.Or(validateDirectoryKind("kind", o.GetKind()), validateStoredName("entry_id", o.GetEntryId()))
}

func (o deleteDirectoryEntryOperation) execute(e *execution) *apierror.Error {
	if refusal := requireProvisioner(e); refusal != nil {
		return refusal
	}
	entry := directoryTable{e.storeReader, o.Kind}.getEntry(pb.DirectoryEntry_ENTRY_ID, o.EntryId)
	if entry.Revision == 0 {
		e.hasNoEffect = true
		return nil
	}
	describeDirectoryEntry(e.change, entry)
	e.deleteDirectoryEntry(entry)
	return nil
}

type deprovisionOperation struct{ *pb.DeprovisionRequest }

func (o deprovisionOperation) validate() *apierror.Error {
	if o.GetKeepEntry() && o.GetKind() != pb.DirectoryEntry_USER {
		return apierror.NewInvalid("keep_entry", "needs the kind USER, and the kind is %s", o.GetKind())
	}
	return cmp.Or(validateDirectoryKind("kind", o.GetKind()), validateStoredName("entry_id", o.GetEntryId()))
}

// execute takes no revision, so no concurrent change of the entry can refuse it or make it miss the target.
func (o deprovisionOperation) execute(e *execution) *apierror.Error {
	entry, refusal := directoryTable{e.storeReader, o.Kind}.findEntry("entry_id", o.EntryId)
	if refusal := cmp.Or(requireProvisioner(e), refusal); refusal != nil {
		return refusal
	}
	describeDirectoryEntry(e.change, entry)
	holder := entry.Target
	if o.Kind == pb.DirectoryEntry_USER {
		refusal = userWriter{e}.deprovisionUser(entry, o.KeepEntry)
	} else {
		holder, refusal = model.GetGroupKey(entry.Target), deprovisionGroup(e, entry)
	}
	e.recordRemoval(describeMatch(&pb.Removal{}, "deprovisioned %s, and ended its grants and memberships", quoteHolder(holder)))
	return refusal
}

// deprovisionGroup accepts an entry whose stored group an admin has deleted.
func deprovisionGroup(e *execution, entry *pb.DirectoryEntry) *apierror.Error {
	if _, absence := e.groups.findLiveGroup(groupField, entry.Target); absence == nil {
		request := &pb.DeleteGroupRequest{Group: entry.Target, Reason: directoryReason}
		if _, refusal := e.executeDerivedWrite(&pb.Write{Operation: &pb.Write_DeleteGroup{DeleteGroup: request}}); refusal != nil {
			return refusal
		}
	}
	e.deleteDirectoryEntry(entry)
	return nil
}

func (deprovisionOperation) describeRemoval(_ *removalReporter, result *pb.WriteResult) *pb.Removal {
	return result.GetRemoval()
}

// directoryMemberOperation is what adding and removing a member by ID have in common.
type directoryMemberOperation struct{ *pb.DirectoryMemberRequest }

func (o directoryMemberOperation) validate() *apierror.Error {
	return cmp.Or(
		validateStoredName("group_id", o.GetGroupId()),
		validateDirectoryKind("member_kind", o.GetMemberKind()),
		validateStoredName("member_id", o.GetMemberId()),
	)
}

// resolveTargets returns the stored group and the member that the IDs stand for at this write.
func (o directoryMemberOperation) resolveTargets(e *execution) (*pb.RemoveMemberRequest, *apierror.Error) {
	group, groupRefusal := directoryTable{e.storeReader, pb.DirectoryEntry_GROUP}.findEntry("group_id", o.GroupId)
	member, memberRefusal := directoryTable{e.storeReader, o.MemberKind}.findEntry("member_id", o.MemberId)
	targets := &pb.RemoveMemberRequest{Group: group.Target, Reason: directoryReason}
	if o.MemberKind == pb.DirectoryEntry_USER {
		targets.Subject = member.Target
	} else {
		targets.MemberGroup = member.Target
	}
	return targets, cmp.Or(requireProvisioner(e), groupRefusal, memberRefusal)
}

type addDirectoryMemberOperation struct{ directoryMemberOperation }

// execute is idempotent. A user that is inactive or suspended gets only the assignment.
func (o addDirectoryMemberOperation) execute(e *execution) *apierror.Error {
	targets, refusal := o.resolveTargets(e)
	if refusal != nil {
		return refusal
	}
	e.change = &pb.Change{Group: targets.Group, Subject: targets.Subject, MemberGroup: targets.MemberGroup}
	if refusal := e.groups.authorizeMembership(e.caller, targets.Group, targets.MemberGroup); refusal != nil {
		return refusal
	}
	addition := newProvisionedAddition(targets)
	if o.MemberKind == pb.DirectoryEntry_USER {
		return assignmentWriter{e}.addAssignment(e.getUserTable().getEntry(pb.DirectoryEntry_ENTRY_ID, o.MemberId), addition)
	}
	if e.groups.hasProvisionedMembership(addition) {
		e.hasNoEffect = true
		return nil
	}
	return addition.execute(e)
}

type removeDirectoryMemberOperation struct{ directoryMemberOperation }

func (o removeDirectoryMemberOperation) execute(e *execution) *apierror.Error {
	targets, refusal := o.resolveTargets(e)
	if refusal == nil {
		e.outcome.Result, refusal = e.executeDerivedWrite(&pb.Write{Operation: &pb.Write_RemoveMember{RemoveMember: targets}})
	}
	e.hasNoEffect = !e.outcome.Result.GetRemoval().GetMatched()
	return refusal
}

func (o removeDirectoryMemberOperation) describeRemoval(_ *removalReporter, result *pb.WriteResult) *pb.Removal {
	removal := proto.CloneOf(result.GetRemoval())
	if !removal.GetMatched() {
		return describeNoMatch("entry %q had no active membership in the group of entry %q", o.MemberId, o.GroupId)
	}
	return describeMatch(removal, "ended %s of entry %q in the group of entry %q",
		formatCount(removal.MembershipCount, "membership"), o.MemberId, o.GroupId)
}
