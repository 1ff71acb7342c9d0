package state

import (
	"encoding/binary"
	"fmt"
	"math"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/wire"
)

// newRevocation describes the current write, or returns nil before Format2.
func (w grantWriter) newRevocation() *wire.StoredRevocation {
	if !w.hasFormat2() {
		return nil
	}
	revocation := &wire.StoredRevocation{Revoker: w.caller.GetSubject(), FloorUnixNanos: int64(w.summary.Floor)}
	request, _ := writekind.GetRequest(w.write)
	if explained, hasReason := request.(interface{ GetReason() string }); hasReason {
		revocation.Reason = explained.GetReason()
	}
	return revocation
}

// newRevokerKey takes the sequence of the ID that ends the key of a subject's revocation.
func newRevokerKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixRevoker}, sequence)
}

// findVisibleEnding is findEnding, but gives the time of a revocation beyond visibleLength, and nothing else about it.
func (e *explainer) findVisibleEnding(record storedGrant, visibleLength int) *pb.Ending {
	if ending := e.findEnding(record, visibleLength); ending != nil {
		return ending
	}
	return &pb.Ending{Cause: pb.Ending_REVOCATION, Index: e.observeGrant(record), EndedAt: e.findEnding(record, math.MaxInt).GetEndedAt()}
}

// findEnding returns the link that has ended record: itself or, if it is revoked, possibly an ancestor or a membership
// that one depends on. It returns nil unless that is found within visibleLength grants of its chain.
func (e *explainer) findEnding(record storedGrant, visibleLength int) *pb.Ending {
	revokedIndex := e.observeGrant(record)
	if revokedIndex == 0 {
		return describeLink(record, &pb.Ending{Cause: pb.Ending_EXPIRY, EndedAt: record.getValidity().expiresAt.ToProto()})
	}
	if record.RevokedIndex == revokedIndex {
		return describeLink(record, newEnding(pb.Ending_REVOCATION, revokedIndex, record.Revocation))
	}
	if sequence, index := e.snapshot.FindSubjectRevocation(record.id); index == revokedIndex {
		revocation := &wire.StoredRevocation{}
		// The reason for offboarding someone is not for them or for a checker to read.
		if e.getValue(newRevokerKey(sequence), revocation); !e.isAuditor(e.caller) {
			revocation.Reason = ""
		}
		return describeLink(record, newEnding(pb.Ending_HOLDER_REVOCATION, revokedIndex, revocation))
	}
	if visibleLength == 1 && len(record.RequestKey) == 0 {
		return nil
	}
	for _, id := range append(record.getPath(), parseOptionalID(record.ParentKey)) {
		// findRecord would hide an entitlement's root.
		if link := (storedGrant{id, &wire.StoredGrant{}}); e.grants.getRevokedIndex(id) == revokedIndex &&
			e.getValue(newGrantKey(id), link.StoredGrant) {
			return e.findEnding(link, visibleLength-1)
		}
	}
	return nil
}

func newEnding(cause pb.Ending_Cause, index uint64, revocation *wire.StoredRevocation) *pb.Ending {
	ending := &pb.Ending{Cause: cause, Index: index, EndedBy: revocation.GetRevoker(), Reason: revocation.GetReason()}
	if ending.EndedBy != "" {
		ending.EndedAt = model.Time(revocation.GetFloorUnixNanos()).ToProto()
	}
	return ending
}

func describeLink(link storedGrant, ending *pb.Ending) *pb.Ending {
	switch {
	case link.AnchoredGroup != "":
		ending.Group = link.AnchoredGroup
		return ending
	case link.Subject == entitlementRootSubject:
		ending.EntitlementId = entitlementIDKind.formatID(link.id)
		return ending
	case link.MemberOf != "":
		ending.MembershipId, ending.MemberOf = membershipIDKind.formatID(link.id), link.MemberOf
	default:
		ending.GrantId = link.id.String()
	}
	ending.Subject, ending.Group = link.splitHolder()
	return ending
}

// formatEnding returns a sentence in which "it" is the grant with candidateID.
func formatEnding(ending *pb.Ending, candidateID model.ID) string {
	holder, text := quoteHolder(joinHolder(ending.Subject, ending.Group)), "it"
	switch {
	case ending.EntitlementId != "":
		text = "its entitlement " + ending.EntitlementId
	case ending.MembershipId != "":
		text = fmt.Sprintf("the membership of %s in group %s", holder, model.Quote(ending.MemberOf))
	case ending.GrantId == "" && ending.Group == "":
		text = "an ancestor, or a membership that it depends on,"
	case ending.GrantId == "":
		text = "the requester's " + holder
	case ending.GrantId != candidateID.String():
		text = fmt.Sprintf("its ancestor %s of %s", ending.GrantId, holder)
	}
	if ending.Cause == pb.Ending_EXPIRY {
		return fmt.Sprintf("%s expired at %s", text, model.TimeFromProto(ending.EndedAt))
	}
	if text += fmt.Sprintf(" was revoked at index %d", ending.Index); ending.Cause == pb.Ending_HOLDER_REVOCATION {
		text += " with all grants and memberships of " + holder
	}
	if ending.EndedBy != "" {
		text += fmt.Sprintf(", by %s at %s", model.Quote(ending.EndedBy), model.TimeFromProto(ending.EndedAt))
	} else if ending.EndedAt != nil {
		text += fmt.Sprintf(", at %s", model.TimeFromProto(ending.EndedAt))
	}
	if ending.Reason != "" {
		text += fmt.Sprintf(": %q", ending.Reason)
	}
	return text
}
