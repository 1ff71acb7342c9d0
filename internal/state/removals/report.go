package removals

import (
	"bytes"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// Describer is an operation that fills WriteResult.Removal. Every revocation is one.
type Describer interface {
	// DescribeRemoval returns nil if the outcome was stored in format 1 without the necessary part.
	DescribeRemoval(r *Reporter, result *pb.WriteResult) *pb.Removal
}

// maxRemovalReadCount bounds the listing reads of one ReportRemovals, which delay its call's answer.
const maxRemovalReadCount = 200_000

// Reporter describes the removals of one call from one view, with a bounded number of reads.
type Reporter struct {
	*tables.View
	// buckets is nil until the first count.
	buckets            []keyspace.Bucket
	remainingReadCount int
	deletions          *tables.GroupDeletionFinder
	// isCountOutdated is set if the view may lack grants that the present removal ended.
	isCountOutdated bool
}

// NewReporter returns a reporter that reads view.
func NewReporter(view *tables.View) *Reporter {
	return &Reporter{View: view, remainingReadCount: maxRemovalReadCount, deletions: tables.NewGroupDeletionFinder(view)}
}

// ReportRemoval returns the complete form of result.Removal, or nil if the view precedes result or cannot be read.
// It fails if the view no longer has every grant that the removal has to count.
func (r *Reporter) ReportRemoval(describer Describer, result *pb.WriteResult) (*pb.Removal, *apierror.Error) {
	if r.Summary.Index < result.GetIndex() {
		return nil, nil
	}
	r.isCountOutdated = false
	removal := describer.DescribeRemoval(r, result)
	switch {
	case r.GetError() != nil:
		return nil, nil
	case r.isCountOutdated:
		return nil, apierror.NewForField(apierror.RetryWindowClosed, idempotency.OperationIDField,
			"the removal took effect at index %d, over %s ago, and its report is no longer known", result.GetIndex(), model.RetryWindow)
	}
	return removal, nil
}

// DescribeMatch marks removal as having ended something, sets its description, and returns it.
func DescribeMatch(removal *pb.Removal, format string, arguments ...any) *pb.Removal {
	removal.Matched, removal.Description = true, fmt.Sprintf(format, arguments...)
	return removal
}

// DescribeNoMatch returns the report of a revocation that ended nothing.
func DescribeNoMatch(format string, arguments ...any) *pb.Removal {
	return &pb.Removal{Description: "matched nothing: " + fmt.Sprintf(format, arguments...)}
}

// FindUnexpiredGrant returns a grant or a membership that had not expired by the floor of result.
func (r *Reporter) FindUnexpiredGrant(id model.ID, result *pb.WriteResult) (entity.Grant, bool) {
	g, exists := r.Grants.FindRecord(id)
	return g, exists && g.GetValidity().ExpiresAt > model.TimeFromProto(result.GetTimeFloor())
}

// CountRevokedGrants sets in removal the number of subject's grants that the write with operationID ended, at the index of result.
func (r *Reporter) CountRevokedGrants(subject, operationID string, result *pb.WriteResult, removal *pb.Removal) {
	parsedID, _ := idempotency.ParseOperationID(operationID)
	// An ID that was ahead of the floor outlasts the grants that expired before its time. isEndedBy omits those only without a clock.
	if floor := model.TimeFromProto(result.GetTimeFloor()); parsedID.GetTime() > floor && r.Summary.Floor > floor.Add(model.RetryWindow) {
		if stored := r.Grants.FindSubjectRevocationOfWrite(result.GetIndex(), parsedID); stored != nil && !stored.LacksClock {
			r.isCountOutdated = r.HasRule(migration.RevocationsRecordClockOutage)
		} else if stored != nil {
			countedAt := getCountingTime(stored, parsedID)
			r.isCountOutdated = countedAt < parsedID.GetTime() && r.Summary.Floor > countedAt.Add(model.RetryWindow)
		}
	}
	if r.buckets == nil {
		r.buckets = r.Listings.ListSearchedBuckets(true)
	}
	start, _ := slices.BinarySearch(r.buckets, keyspace.GetLastEndedBucket(model.TimeFromProto(result.GetTimeFloor()))+1)
	r.remainingReadCount -= len(r.buckets[start:])
	if r.remainingReadCount < 0 {
		removal.Truncated = true
		return
	}
	snapshot := r.Graph.OpenSnapshot(r.Summary.GetHorizon(), model.Interval{})
	defer snapshot.Close()
	examinedCount := 0
	for id := range r.Listings.MergeListing(r.buckets[start:], keyspace.NewListing(keyspace.ListingBySubject, subject), model.ID{}) {
		if id.GetIndex() > result.GetIndex() {
			break
		}
		removal.Truncated = examinedCount == tables.MaxExaminedGrants
		if removal.Truncated {
			break
		}
		examinedCount++
		if r.Grants.GetRevokedIndex(id) != result.GetIndex() {
			continue
		}
		if g, isUnexpired := r.FindUnexpiredGrant(id, result); !isUnexpired || g.Subject != subject || !r.isEndedBy(snapshot, g, parsedID) {
			continue
		} else if g.MemberOf != "" {
			removal.MembershipCount++
		} else {
			removal.GrantCount++
		}
	}
	r.remainingReadCount -= examinedCount
}

// isEndedBy reports whether the revocation of its subject with operationID ended g, and no write before it.
func (r *Reporter) isEndedBy(snapshot *index.Snapshot, g entity.Grant, operationID keyspace.OperationID) bool {
	sequence, revokedIndex := snapshot.FindSubjectRevocation(g.ID)
	stored := r.Grants.GetSubjectRevocation(sequence)
	// A revocation from before format 4 has no operation ID, so its report counts all that ended in its entry.
	if revokedIndex != 0 && len(stored.OperationId) == 0 {
		return true
	}
	if g.RevokedIndex != 0 || revokedIndex == 0 {
		return false
	}
	if stored.LacksClock && g.GetValidity().ExpiresAt <= getCountingTime(stored, operationID) {
		return false
	}
	if g.MemberOf != "" {
		if deletion := r.deletions.FindDeletion(g); !deletion.IsZero() && deletion.GetSequence() < sequence {
			return false
		}
	}
	return bytes.Equal(stored.OperationId, operationID[:]) && !r.hasEarlierCascade(snapshot, g, revokedIndex, stored.Position)
}

// getCountingTime returns what stands in for the floor of a revocation without a clock. A retry is answered until one hour
// after that time, and a grant is retained until one hour after its expiry, so every attempt counts the same grants.
func getCountingTime(stored *wire.StoredRevocation, operationID keyspace.OperationID) model.Time {
	if stored.LatestArrivalUnixNanos == 0 {
		return operationID.GetTime()
	}
	return min(operationID.GetTime(), model.Time(stored.LatestArrivalUnixNanos))
}

// hasEarlierCascade reports whether a write before position in the entry at logIndex revoked a record that g depends on.
func (r *Reporter) hasEarlierCascade(snapshot *index.Snapshot, g entity.Grant, logIndex uint64, position uint32) bool {
	return slices.ContainsFunc(append(g.GetPath(), entity.ParseOptionalID(g.ParentKey)), func(id model.ID) bool {
		if id.IsZero() || r.Grants.GetRevokedIndex(id) != logIndex {
			return false
		}
		r.remainingReadCount--
		dependency, _ := r.Grants.FindRecord(id) // It also decodes a root, for which it returns false.
		sequence, subjectIndex := snapshot.FindSubjectRevocation(id)
		return dependency.RevokedIndex == logIndex && dependency.Revocation.GetPosition() < position ||
			subjectIndex == logIndex && r.Grants.GetSubjectRevocation(sequence).Position < position ||
			r.hasEarlierCascade(snapshot, dependency, logIndex, position)
	})
}

// HasEndedAccess reports whether CountRevokedGrants found a grant or a membership, or may have missed one.
func HasEndedAccess(removal *pb.Removal) bool {
	return removal.GrantCount > 0 || removal.MembershipCount > 0 || removal.Truncated
}

// FormatCount returns count with the singular or the plural of noun.
func FormatCount(count uint32, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}

// FormatGrantCount returns the text for the result of CountRevokedGrants.
func FormatGrantCount(removal *pb.Removal) string {
	if removal.Truncated {
		return fmt.Sprintf("all grants (counting stopped at %d)", removal.GrantCount)
	}
	if removal.MembershipCount > 0 {
		return FormatCount(removal.MembershipCount, "membership") + " and " + FormatCount(removal.GrantCount, "grant")
	}
	return FormatCount(removal.GrantCount, "grant")
}
