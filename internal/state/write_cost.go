package state

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/metering"
	"polaris.example/grantd/internal/state/validation"
)

const (
	// EstimateSteps abandons a search after maxTriedStepCount, and then assumes abandonedStepCount.
	maxTriedStepCount  = 4 * index.StepsPerSlice
	abandonedStepCount = 10_000
	// atomicStepCount is about the work of one step of an atomic write, whose number of steps its caller chooses.
	atomicStepCount = 100
)

// EstimateSteps predicts the part of a write's work that a caller can raise at will, by trying its search
// of the group graph on the applied state. It reads only memory, and does not see the writes that are not applied yet.
func (m *Machine) EstimateSteps(key CostKey, write *pb.Write) int {
	if m.index == nil {
		return 0
	}
	estimator := index.Estimator{Index: m.index, Horizon: m.GetSummary().GetHorizon(), MaxStepCount: maxTriedStepCount}
	var searchStepCount, expandedSetCount, ticketStepCount int
	switch request := write.GetOperation().(type) {
	case *pb.Write_AtomicWrite:
		for _, step := range writekind.ListAtomicWrites(request.AtomicWrite) {
			searchStepCount += atomicStepCount + m.EstimateSteps(key, step)
		}
		return 2 * searchStepCount // The steps run twice.
	case *pb.Write_PutActionSet, *pb.Write_DeleteGroup, *pb.Write_Deprovision, *pb.Write_PutDenyRule, *pb.Write_DeleteDenyRule:
		return estimatePolicySteps(m.GetSummary(), write)
	case *pb.Write_Delegate:
		if !key.IsRepeat {
			parentID, _ := model.ParseID(request.Delegate.GetParentGrantId())
			searchStepCount = estimator.CountGranteePathSteps(key.Subject, parentID)
		}
		// The usual delegation of one set is not charged for the largest.
		expandedSetCount = max(len(request.Delegate.GetActionSets())-1, 0)
	case *pb.Write_RemoveMember:
		searchStepCount = estimator.CountPathSteps(entity.GetMember(request.RemoveMember), request.RemoveMember.GetGroup())
	case *pb.Write_AddMember:
		if request.AddMember.GetMemberGroup() != "" {
			searchStepCount = estimator.CountAscentSteps(model.GetGroupKey(request.AddMember.GetGroup()))
		}
	case *pb.Write_RequestAccess:
		searchStepCount = estimator.CountAscentSteps(key.Subject)
		expandedSetCount = validation.MaxActionSetCount
		if request.RequestAccess.GetEarlierRequestId() == "" {
			source, _ := m.GetSummary().FindEntitlement(request.RequestAccess.GetEntitlement())
			expandedSetCount = len(source.GetActionSets())
			ticketStepCount = model.EstimateTicketSteps(source.GetTicketPattern(), request.RequestAccess.GetJustification())
		}
	case *pb.Write_ApproveRequest, *pb.Write_DenyRequest, *pb.Write_CancelRequest:
		// Only the store says which groups may review a request.
		searchStepCount = estimator.CountAscentSteps(key.Subject)
	}
	if searchStepCount > maxTriedStepCount {
		searchStepCount = abandonedStepCount
	}
	return searchStepCount + ticketStepCount + expandedSetCount*validation.MaxSetActionCount*metering.StepsPerAction
}

// CostKey identifies writes that tend to take equal work.
type CostKey struct {
	Subject string
	Kind    *writekind.Kind
	// IsRepeat is true for a delegation that follows one from the same parent, whose path and action sets it finds cached.
	IsRepeat bool
}

// NewCostKey returns the key of the write at writeIndex among writes, which subject has in one proposal of a log entry.
func NewCostKey(subject string, writes []*pb.Write, writeIndex int) CostKey {
	parentID := writes[writeIndex].GetDelegate().GetParentGrantId()
	isRepeat := writeIndex > 0 && parentID != "" && parentID == writes[writeIndex-1].GetDelegate().GetParentGrantId()
	return CostKey{subject, writekind.GetKind(writes[writeIndex]), isRepeat}
}

// WriteCost is the work of applying consecutive writes with one key.
type WriteCost struct {
	CostKey
	WriteCount, StepCount int
}

// recordCost charges stepCount to one write.
func (a *Applied) recordCost(key CostKey, stepCount int) {
	last := len(a.Costs) - 1
	if last < 0 || a.Costs[last].CostKey != key {
		a.Costs = append(a.Costs, WriteCost{CostKey: key})
		last++
	}
	a.Costs[last].WriteCount++
	a.Costs[last].StepCount += stepCount
}

// MaySearchGroups reports whether write can search the group graph, so that the memberships before it raise its work.
func MaySearchGroups(key CostKey, write *pb.Write) bool {
	switch write.GetOperation().(type) {
	case *pb.Write_RemoveMember, *pb.Write_RequestAccess, *pb.Write_ApproveRequest, *pb.Write_DenyRequest, *pb.Write_CancelRequest:
		return true
	case *pb.Write_Delegate:
		return !key.IsRepeat
	case *pb.Write_AtomicWrite:
		return writekind.HasStep(write, func(step *pb.Write) bool { return MaySearchGroups(key, step) })
	default:
		return write.GetAddMember().GetMemberGroup() != ""
	}
}

// MaySearchMember reports whether the search of write, for which MaySearchGroups is true, can visit a member that isTarget accepts.
func (m *Machine) MaySearchMember(key CostKey, write *pb.Write, isTarget func(member string) bool) bool {
	if m.index == nil {
		return false
	}
	if write.GetAtomicWrite() != nil {
		return writekind.HasStep(write, func(step *pb.Write) bool { return MaySearchGroups(key, step) && m.MaySearchMember(key, step, isTarget) })
	}
	origin := key.Subject
	if removal := write.GetRemoveMember(); removal != nil {
		origin = entity.GetMember(removal)
	} else if addition := write.GetAddMember(); addition != nil {
		origin = model.GetGroupKey(addition.GetGroup())
	}
	estimator := index.Estimator{Index: m.index, Horizon: m.GetSummary().GetHorizon(), MaxStepCount: maxTriedStepCount}
	return estimator.MayReachMember(origin, isTarget)
}
