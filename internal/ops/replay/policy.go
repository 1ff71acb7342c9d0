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

// hasRuleExpired reports whether failure refuses a deny rule only because its end has passed.
func hasRuleExpired(write *pb.Write, failure *pb.Error) bool {
	return write.GetPutDenyRule() != nil && failure.GetMetadata()["field"] == "expires_at"
}
