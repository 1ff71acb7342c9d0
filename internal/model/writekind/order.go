package writekind

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// target is something that writes name: a kind of object, and its name.
type target struct{ kind, name string }

// A suspension covers every subject of a person in every letter case, so it has a target without a name.
var elevation, directory, anySuspension = target{kind: "elevation"}, target{kind: "directory"}, target{kind: "suspension"}

// listTargets returns what write, which is not atomic, changes. Writes without a common target have the same effect in either
// order, or one of them is refused. A write that names its object indirectly has a target without a name.
func listTargets(write *pb.Write) []target {
	request, _ := GetRequest(write)
	switch r := request.(type) {
	case *pb.GrantRequest:
		return []target{newGranteeTarget(r.Subject, r.Group)}
	case *pb.DelegateRequest:
		return []target{newGranteeTarget(r.Subject, r.Group)}
	case *pb.AddMemberRequest:
		return []target{newGranteeTarget(r.Subject, r.MemberGroup), {"member of " + r.Group, r.Subject + r.MemberGroup}}
	case *pb.RemoveMemberRequest:
		return []target{{"member of " + r.Group, r.Subject + r.MemberGroup}, directory}
	case *pb.RevokeSubjectRequest:
		return []target{newGranteeTarget(r.Subject, ""), elevation, directory}
	case *pb.SuspensionRequest:
		if IsRevocation(write) {
			return []target{newGranteeTarget(r.Subject, ""), {"suspension", r.Subject}, anySuspension}
		}
		return []target{{"suspension", r.Subject}, anySuspension}
	case *pb.LinkSubjectRequest:
		return []target{{"suspension", r.Subject}, {"suspension", r.OtherSubject}, anySuspension, elevation}
	case *pb.UnlinkSubjectRequest:
		return []target{{"suspension", r.Subject}, anySuspension, elevation}
	case *pb.ConfirmPersonRequest:
		return []target{{"suspension", r.Subject}, anySuspension, directory}
	case *pb.CreateGroupRequest:
		return []target{newGranteeTarget("", r.Group)}
	case *pb.DeleteGroupRequest:
		return []target{newGranteeTarget("", r.Group)}
	case *pb.GroupAdminRequest:
		return []target{{"admin of " + r.Group, r.Subject + r.CredentialGroup}}
	case *pb.RoleRequest:
		return []target{{"role " + r.Role, r.Subject + r.Group}}
	case *pb.ActionSetRequest:
		return []target{{"action set", r.Name}}
	case *pb.DeleteActionSetRequest:
		return []target{{"action set", r.Name}}
	case *pb.PutDenyRuleRequest:
		return []target{{"deny rule", r.Name}}
	case *pb.DeleteDenyRuleRequest:
		return []target{{"deny rule", r.Name}}
	case *pb.PutConditionRequest:
		return []target{{"condition", r.Name}}
	case *pb.DeleteConditionRequest:
		return []target{{"condition", r.Name}}
	case *pb.CreateEntitlementRequest:
		return []target{{"entitlement", r.Entitlement.GetName()}}
	case *pb.RevokeEntitlementRequest:
		return []target{{"entitlement", r.Entitlement}}
	case *pb.UpdateEntitlementRequest:
		return []target{{"entitlement", r.Entitlement.GetName()}}
	case *pb.RequestAccessRequest:
		return []target{{"entitlement", r.Entitlement}, elevation}
	case *pb.ReviewRequest:
		if IsRevocation(write) {
			return nil
		}
		return []target{elevation}
	case *pb.PutDirectoryEntryRequest:
		return []target{{"entry", r.Entry.GetEntryId()}, newGranteeTarget(r.Entry.GetTarget(), "")}
	case *pb.DeleteDirectoryEntryRequest:
		return []target{{"entry", r.EntryId}}
	case *pb.DeprovisionRequest:
		return []target{{"entry", r.EntryId}, anySuspension}
	case *pb.DirectoryMemberRequest:
		assignment := target{"assignment to " + r.GroupId, r.MemberId}
		if IsRevocation(write) {
			return []target{assignment}
		}
		return []target{assignment, directory}
	case *pb.PutNodeRequest, *pb.RemoveNodeRequest:
		return []target{{kind: "node"}}
	case *pb.SetQuotaRequest:
		return []target{{"quota", r.Subject}}
	case nil, *pb.RevokeRequest, *pb.RenewRequest:
		return nil
	default:
		return []target{{kind: GetKind(write).Name}}
	}
}

func newGranteeTarget(subject, group string) target {
	if group != "" {
		return target{"group", group}
	}
	return target{"subject", subject}
}

// effects is a set of the ways in which writes change a target. Two additions commute, and so do two removals.
type effects int

const (
	addition effects = 1 << iota
	removal
	replacement
)

func getEffect(write *pb.Write) effects {
	switch write.GetOperation().(type) {
	case *pb.Write_Grant, *pb.Write_Delegate, *pb.Write_AddMember, *pb.Write_AddDirectoryMember, *pb.Write_RequestAccess,
		*pb.Write_ApproveRequest, *pb.Write_ReinstateSubject:
		return addition
	case *pb.Write_PutDenyRule:
		return replacement
	}
	if IsRevocation(write) {
		return removal
	}
	return replacement
}

// change is the effect of a write on one target.
type change struct {
	target
	effect effects
}

// listChanges gives each step of an atomic write its own effect.
func listChanges(write *pb.Write) (changes []change) {
	for step := range WalkSteps(write) {
		effect := getEffect(step)
		for _, t := range listTargets(step) {
			changes = append(changes, change{t, effect})
		}
		changes = appendIndirectChanges(changes, step)
	}
	return changes
}

// appendIndirectChanges appends the changes that order write against those that concern the same object under another name.
// Their effects are chosen so that writes of one kind commute, or a bulk load could repeat none of its writes.
func appendIndirectChanges(changes []change, write *pb.Write) []change {
	userAccess, membership := target{kind: "access of users"}, target{kind: "membership"}
	reinstatement, link := target{kind: "reinstatement"}, target{kind: "link"}
	switch op := write.GetOperation().(type) {
	case *pb.Write_Grant, *pb.Write_Delegate:
		return append(changes, change{userAccess, addition})
	case *pb.Write_AddMember:
		return append(changes, change{userAccess, addition}, change{membership, addition})
	case *pb.Write_RemoveDirectoryMember:
		return append(changes, change{membership, removal})
	case *pb.Write_PutDirectoryEntry:
		// A deactivation or a rename suspends subjects that the write does not name, and an activation restores memberships.
		if op.PutDirectoryEntry.GetEntry().GetKind() == pb.DirectoryEntry_USER {
			return append(changes, change{userAccess, removal}, change{anySuspension, removal}, change{directory, addition}, change{link, addition})
		}
	case *pb.Write_DeleteDirectoryEntry:
		return append(changes, change{anySuspension, removal}, change{reinstatement, addition})
	case *pb.Write_UnlinkSubject:
		// A reinstatement and a deactivation cover the subjects that are still linked.
		return append(changes, change{reinstatement, addition}, change{link, removal})
	case *pb.Write_ReinstateSubject:
		return append(changes, change{reinstatement, removal})
	case *pb.Write_PutActionSet:
		return append(changes, change{target{"actions of", op.PutActionSet.GetName()}, removal})
	case *pb.Write_PutDenyRule:
		// The rule copies the present actions of its sets.
		for _, name := range op.PutDenyRule.GetActionSets() {
			changes = append(changes, change{target{"action set", name}, addition}, change{target{"actions of", name}, addition})
		}
	}
	return changes
}

// listChangesWithMoves adds the changes by which a member moves between groups. Requested access survives a move only if the
// addition runs first. A late addition restores nothing and undoes nothing, so the cluster accepts it, and only an OrderSet reports it.
func listChangesWithMoves(write *pb.Write) []change {
	// A write that changes the paths of subjects that it does not name is ordered against every write of the opposite effect.
	indirectAdditions, indirectRemovals := target{kind: "indirect addition of a path"}, target{kind: "indirect removal of a path"}
	changes := listChanges(write)
	for step := range WalkSteps(write) {
		switch added, removed := step.GetAddMember(), step.GetRemoveMember(); {
		case added.GetSubject() != "":
			changes = append(changes, change{target{"groups of", added.Subject}, addition}, change{indirectRemovals, addition})
		case removed.GetSubject() != "":
			changes = append(changes, change{target{"groups of", removed.Subject}, removal}, change{indirectAdditions, removal})
		case added != nil, step.GetAddDirectoryMember() != nil, step.GetUpdateEntitlement() != nil:
			changes = append(changes, change{indirectRemovals, addition}, change{indirectAdditions, addition})
		case removed != nil, step.GetRemoveDirectoryMember() != nil, step.GetDeleteGroup() != nil,
			step.GetDeprovision().GetKind() == pb.DirectoryEntry_GROUP:
			changes = append(changes, change{indirectRemovals, removal}, change{indirectAdditions, removal})
		}
	}
	return changes
}

// OrderSet is a set of writes, by their effects on each target.
type OrderSet map[target]effects

// AddWrite adds write to the set.
func (s OrderSet) AddWrite(write *pb.Write) {
	for _, c := range listChangesWithMoves(write) {
		s[c.target] |= c.effect
	}
}

// DependsOnOrder reports whether it can matter if write runs before or after the set's writes.
func (s OrderSet) DependsOnOrder(write *pb.Write) bool {
	return slices.ContainsFunc(listChangesWithMoves(write), func(c change) bool {
		commuting := c.effect &^ replacement
		return s[c.target]&^commuting != 0
	})
}

// OrderConstraint says that the write at WriteIndex of a batch must not run once the operation LaterOperationID has an outcome.
type OrderConstraint struct {
	WriteIndex       int
	LaterOperationID string
}

// laterWrites has the operation IDs of the writes that follow a position of a batch, and that end or replace one target.
type laterWrites struct{ nextRemovalID, lastRemovalID, lastReplacementID string }

// ListOrderConstraints returns, by ascending WriteIndex, the later writes that would have ended or replaced each write.
// For each target, the next removal and the last replacement suffice: one without an outcome still runs after the write.
// The removals of a target without a name can concern different objects, so the last of those counts too.
// A removal has no constraint, because it is never refused.
func ListOrderConstraints(writes []*pb.Write) (constraints []OrderConstraint) {
	if len(writes) < 2 || AreRevocations(writes) {
		return nil
	}
	laterByTarget := map[target]laterWrites{}
	for index, write := range slices.Backward(writes) {
		// These kinds arrive in bulk, and have only additions.
		if len(laterByTarget) == 0 && (IsGroupable(write) || write.GetAddMember() != nil || write.GetAddDirectoryMember() != nil) {
			continue
		}
		changes, firstConstraint := listChanges(write), len(constraints)
		for _, c := range changes {
			for _, laterID := range laterByTarget[c.target].listConstrainingIDs(c) {
				if constraint := (OrderConstraint{index, laterID}); laterID != "" && !slices.Contains(constraints[firstConstraint:], constraint) {
					constraints = append(constraints, constraint)
				}
			}
		}
		_, operationID := GetRequest(write)
		for _, c := range changes {
			switch later := laterByTarget[c.target]; {
			case c.effect == removal:
				later.nextRemovalID, later.lastRemovalID = *operationID, cmp.Or(later.lastRemovalID, *operationID)
				laterByTarget[c.target] = later
			case c.effect == replacement && c.name != "":
				later.lastReplacementID = cmp.Or(later.lastReplacementID, *operationID)
				laterByTarget[c.target] = later
			}
		}
	}
	slices.Reverse(constraints)
	return constraints
}

// listConstrainingIDs returns the operations after which c must not run. The other elements are empty.
func (l laterWrites) listConstrainingIDs(c change) (ids [3]string) {
	if c.effect == removal {
		return ids
	}
	if ids[0] = l.nextRemovalID; c.name == "" {
		ids[1] = l.lastRemovalID
	}
	if c.effect == replacement {
		ids[2] = l.lastReplacementID
	}
	return ids
}
