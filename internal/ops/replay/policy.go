package replay

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// trackDenyRule keeps in h.revocations the last lost version of each deny rule, with an absolute end.
// A lost deletion is not repeated, because it adds access. It reports whether event concerns a deny rule.
func (h *lostHistory) trackDenyRule(event *pb.AuditEvent) bool {
	put := event.GetWrite().GetPutDenyRule()
	name := cmp.Or(put.GetName(), event.GetWrite().GetDeleteDenyRule().GetName())
	if name == "" {
		return false
	}
	h.revocations = slices.DeleteFunc(h.revocations, func(write *pb.Write) bool { return write.GetPutDenyRule().GetName() == name })
	if put != nil {
		write := newRepetition(event)
		request := write.GetPutDenyRule()
		request.Ttl, request.ExpiresAt, request.CreateOnly = nil, event.GetChange().GetExpiresAt(), false
		h.revocations = append(h.revocations, write)
	}
	return true
}

// trackCondition keeps in h.revocations the last lost write of each condition, because any of them can have narrowed it.
// It reports whether event concerns a condition.
func (h *lostHistory) trackCondition(event *pb.AuditEvent) bool {
	write := event.GetWrite()
	if write.GetPutCondition() == nil && write.GetDeleteCondition() == nil {
		return false
	}
	if name := getConditionName(write); name != "" {
		h.revocations = slices.DeleteFunc(h.revocations, func(earlier *pb.Write) bool { return getConditionName(earlier) == name })
	}
	h.revocations = append(h.revocations, newRepetition(event))
	return true
}

func getConditionName(write *pb.Write) string {
	return cmp.Or(write.GetPutCondition().GetName(), write.GetDeleteCondition().GetName())
}

// putsPolicy reports whether write is still needed if a group that it names is absent.
func putsPolicy(write *pb.Write) bool {
	return write.GetPutDenyRule() != nil || write.GetPutCondition() != nil
}

// hasRuleExpired reports whether failure refuses a deny rule only because its end has passed.
func hasRuleExpired(write *pb.Write, failure *pb.Error) bool {
	return write.GetPutDenyRule() != nil && failure.GetMetadata()["field"] == "expires_at"
}
