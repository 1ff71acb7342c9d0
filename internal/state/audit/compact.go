package audit

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
)

// grantRequest is what a root grant and a delegation have in common.
type grantRequest interface {
	GetSubject() string
	GetResource() string
	GetActions() []string
}

// OmitRepeatedFields clears the fields of each new grant's change that equal those of its write.
func OmitRepeatedFields(record *pb.AuditRecord) {
	visitNewGrants(record, func(change *pb.Change, request grantRequest) {
		if change.Subject == request.GetSubject() && change.Resource == request.GetResource() {
			change.Subject, change.Resource = "", ""
		}
		if slices.Equal(change.Actions, request.GetActions()) {
			change.Actions = nil
		}
	})
}

// RestoreRepeatedFields is the inverse of OmitRepeatedFields.
func RestoreRepeatedFields(record *pb.AuditRecord) {
	visitNewGrants(record, func(change *pb.Change, request grantRequest) {
		change.Subject = cmp.Or(change.Subject, request.GetSubject())
		change.Resource = cmp.Or(change.Resource, request.GetResource())
		if len(change.Actions) == 0 {
			change.Actions = request.GetActions()
		}
	})
}

// visitNewGrants calls visit for each successful grant and delegation. Their changes
// always have a subject, a resource and actions, so an empty field marks an omitted one.
func visitNewGrants(record *pb.AuditRecord, visit func(*pb.Change, grantRequest)) {
	for _, call := range record.GetCalls() {
		for _, event := range call.Events {
			switch write := event.Write; {
			case event.Change.GetKind() != pb.Change_GRANT_CREATED:
			case write.GetGrant() != nil:
				visit(event.Change, write.GetGrant())
			case write.GetDelegate() != nil:
				visit(event.Change, write.GetDelegate())
			}
		}
	}
}

// restoreTimes is the inverse of timeShifter.appendRecord.
func restoreTimes(record *pb.AuditRecord) {
	shiftByFloor := func(relative *timestamppb.Timestamp) {
		if relative != nil {
			relative.Seconds += record.GetTimeFloor().GetSeconds()
			relative.Nanos += record.GetTimeFloor().GetNanos()
		}
	}
	shiftByFloor(record.GetInterval().GetEarliest())
	shiftByFloor(record.GetInterval().GetLatest())
	for _, call := range record.GetCalls() {
		for _, event := range call.Events {
			if event.GetChange().GetKind() == pb.Change_GRANT_CREATED {
				shiftByFloor(event.Change.ExpiresAt)
			}
		}
	}
	shiftEvidence(record.GetEvidence(), 1)
}

// shiftEvidence with the sign -1 makes the times in a record's evidence relative. The sign 1 reverses that.
func shiftEvidence(evidence []*pb.ClockEvidence, sign int64) {
	for position, element := range evidence {
		element.LatestUnixNanos += sign * element.EarliestUnixNanos
		// All ages advance alike between two records.
		if position > 0 {
			element.MinAgeNanos += sign * evidence[0].MinAgeNanos
			element.MaxAgeNanos += sign * evidence[0].MaxAgeNanos
		}
	}
}
