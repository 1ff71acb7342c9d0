package queries

import (
	"fmt"
	"math"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/wire"
)

// findVisibleEnding is findEnding, but gives the time of a revocation beyond visibleLength, and nothing else about it.
func (e *explainer) findVisibleEnding(record entity.Grant, visibleLength int) *pb.Ending {
	if ending := e.findEnding(record, visibleLength); ending != nil {
		return ending
	}
	return &pb.Ending{Cause: pb.Ending_REVOCATION, Index: e.observeGrant(record), EndedAt: e.findEnding(record, math.MaxInt).GetEndedAt()}
}

// findEnding returns the link that has ended record: itself or, if it is revoked, possibly an ancestor or a membership
// that one depends on. It returns nil unless that is found within visibleLength grants of its chain.
func (e *explainer) findEnding(record entity.Grant, visibleLength int) *pb.Ending {
	revokedIndex := e.observeGrant(record)
	if revokedIndex == 0 {
		return describeLink(record, &pb.Ending{Cause: pb.Ending_EXPIRY, EndedAt: record.GetValidity().ExpiresAt.ToProto()})
	}
	if record.RevokedIndex == revokedIndex {
		if ending := e.findEndingAmong(e.listReplaceableLinks(record), revokedIndex, visibleLength); ending != nil {
			return ending
		}
		ending := newEnding(pb.Ending_REVOCATION, revokedIndex, record.Revocation)
		if !e.canReadRevocationReason(record) {
			ending.Reason = ""
		}
		return describeLink(record, ending)
	}
	if sequence, index := e.snapshot.FindSubjectRevocation(record.ID); index == revokedIndex {
		revocation := e.view.Grants.GetSubjectRevocation(sequence)
		// The reason for offboarding someone is not for them or for a checker to read.
		if !e.visibility.isAuditor(e.caller) {
			revocation.Reason = ""
		}
		return describeLink(record, newEnding(pb.Ending_HOLDER_REVOCATION, revokedIndex, revocation))
	}
	if visibleLength == 1 && len(record.RequestKey) == 0 {
		return nil
	}
	return e.findEndingAmong(append(record.GetPath(), entity.ParseOptionalID(record.ParentKey)), revokedIndex, visibleLength)
}

// canReadRevocationReason accepts the caller that revoked record, and an auditor whose search would list that revocation.
func (e *explainer) canReadRevocationReason(record entity.Grant) bool {
	if e.visibility.isAuditor(e.caller) || record.Revocation.GetRevoker() == e.caller.GetSubject() {
		return true
	}
	permission := e.summary.Access.ResolvePermission(e.caller, access.ReadAnyAuditEvents)
	return permission.CoversChange(&pb.Change{Resource: record.Resource, HasWildcards: record.HasWildcards, Group: record.MemberOf})
}

// listReplaceableLinks returns the memberships and the group's root whose removal revokes record by a derived write.
func (e *explainer) listReplaceableLinks(record entity.Grant) []model.ID {
	path := e.view.Requests.GetReplaceablePath(record)
	if path == nil {
		return nil
	}
	q, _ := e.view.Requests.FindRequestOfGrant(record)
	return append(path, e.view.Groups.GetRootID(q.StoredGroup))
}

// findEndingAmong returns the ending of the first of linkIDs that was revoked at revokedIndex, or nil.
func (e *explainer) findEndingAmong(linkIDs []model.ID, revokedIndex uint64, visibleLength int) *pb.Ending {
	for _, id := range linkIDs {
		if e.view.Grants.GetRevokedIndex(id) != revokedIndex {
			continue
		}
		if link, exists := e.view.Grants.FindStoredRecord(id); exists {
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

func describeLink(link entity.Grant, ending *pb.Ending) *pb.Ending {
	switch {
	case link.RootOfGroup != "":
		ending.Group = link.RootOfGroup
		return ending
	case link.Subject == entity.EntitlementRootSubject:
		ending.EntitlementId = entity.EntitlementIDKind.FormatID(link.ID)
		return ending
	case link.MemberOf != "":
		ending.MembershipId = entity.MembershipIDKind.FormatID(link.ID)
		ending.MemberOf = link.MemberOf
	default:
		ending.GrantId = link.ID.String()
	}
	ending.Subject, ending.Group = link.SplitGrantee()
	return ending
}

// formatEnding returns a sentence in which "it" is the grant with candidateID.
func formatEnding(ending *pb.Ending, candidateID model.ID) string {
	grantee, text := entity.QuoteGrantee(entity.JoinGrantee(ending.Subject, ending.Group)), "it"
	switch {
	case ending.EntitlementId != "":
		text = "its entitlement " + ending.EntitlementId
	case ending.MembershipId != "":
		text = fmt.Sprintf("the membership of %s in group %s", grantee, model.Quote(ending.MemberOf))
	case ending.GrantId == "" && ending.Group == "":
		text = "an ancestor, or a membership that it depends on,"
	case ending.GrantId == "":
		text = "the requester's " + grantee
	case ending.GrantId != candidateID.String():
		text = fmt.Sprintf("its ancestor %s of %s", ending.GrantId, grantee)
	}
	if ending.Cause == pb.Ending_EXPIRY {
		return fmt.Sprintf("%s expired at %s", text, model.TimeFromProto(ending.EndedAt))
	}
	text += fmt.Sprintf(" was revoked at index %d", ending.Index)
	if ending.Cause == pb.Ending_HOLDER_REVOCATION {
		text += " with all grants and memberships of " + grantee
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
