package writekind

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// target is something that writes name: a kind of object, and its name.
type target struct{ kind, name string }

// listTargets returns what write changes. Writes without a common target have the same effect in either
// order, or one of them is refused. A write that names its object indirectly has a target without a name.
func listTargets(write *pb.Write) []target {
	request, _ := GetRequest(write)
	elevation, directory := target{kind: "elevation"}, target{kind: "directory"}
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
			return []target{newGranteeTarget(r.Subject, ""), {"suspension", r.Subject}}
		}
		return []target{{"suspension", r.Subject}, {kind: "suspension"}}
	case *pb.LinkSubjectRequest:
		return []target{{"suspension", r.Subject}, {"suspension", r.OtherSubject}, {kind: "suspension"}, elevation}
	case *pb.UnlinkSubjectRequest:
		return []target{{"suspension", r.Subject}, {kind: "suspension"}, elevation}
	case *pb.ConfirmPersonRequest:
		return []target{{"suspension", r.Subject}, {kind: "suspension"}, directory}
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
	case *pb.AtomicWriteRequest:
		var targets []target
		for _, step := range ListAtomicWrites(r) {
			targets = append(targets, listTargets(step)...)
		}
		return targets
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
		return []target{{"entry", r.EntryId}, {kind: "suspension"}}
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

// OrderSet is a set of writes, by their effects on each target.
type OrderSet map[target]effects

// AddWrite adds write to the set.
func (s OrderSet) AddWrite(write *pb.Write) {
	for _, t := range listTargets(write) {
		s[t] |= getEffect(write)
	}
}

// DependsOnOrder reports whether it can matter if write runs before or after the set's writes.
func (s OrderSet) DependsOnOrder(write *pb.Write) bool {
	commuting := getEffect(write) &^ replacement
	return slices.ContainsFunc(listTargets(write), func(t target) bool { return s[t]&^commuting != 0 })
}

// OrderConstraint says that the write at WriteIndex of a batch must not run once the operation LaterOperationID has an outcome.
type OrderConstraint struct {
	WriteIndex       int
	LaterOperationID string
}

// ListOrderConstraints returns, by ascending WriteIndex, the later writes that would have ended or replaced each write.
// For each target, the next removal and the last replacement suffice: one without an outcome still runs after the write.
// A revocation has no constraint, because it is never refused.
func ListOrderConstraints(writes []*pb.Write) (constraints []OrderConstraint) {
	if len(writes) < 2 || AreRevocations(writes) {
		return nil
	}
	removalIDs, replacementIDs := map[target]string{}, map[target]string{}
	for index, write := range slices.Backward(writes) {
		effect := getEffect(write)
		if effect == addition && len(removalIDs) == 0 {
			continue
		}
		_, operationID := GetRequest(write)
		for _, t := range listTargets(write) {
			if effect == removal {
				removalIDs[t] = *operationID
			} else if laterID, exists := removalIDs[t]; exists {
				constraints = append(constraints, OrderConstraint{index, laterID})
			}
			if effect != replacement || t.name == "" {
				continue
			}
			if laterID, exists := replacementIDs[t]; exists {
				constraints = append(constraints, OrderConstraint{index, laterID})
			} else {
				replacementIDs[t] = *operationID
			}
		}
	}
	slices.Reverse(constraints)
	return constraints
}
