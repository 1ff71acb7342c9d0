package index

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// maxContinuousSearchCount bounds the searches of FindContinuousAccess after the first.
const maxContinuousSearchCount = 64

// ContinuousAccess is the time for which grants allow a query without a gap.
type ContinuousAccess struct {
	// Reason is the answer at the start. The other fields are set only for ALLOWED.
	Reason    pb.Reason
	ExpiresAt model.Time
	// IsTruncated is true if the search reached its limit, so that the access can last beyond ExpiresAt.
	IsTruncated bool
	// Records are grants and memberships that together allow until ExpiresAt, from the earliest.
	Records []model.ID
	// HasReadDelegatorGroups is true if a membership of another subject than the query's can extend the access.
	HasReadDelegatorGroups bool
}

// FindContinuousAccess returns the access to query from start on, which must not precede the horizon's floor. A grant
// continues the access if it begins no later than the previous one ends. The snapshot's interval has no effect.
func (s *Snapshot) FindContinuousAccess(query model.Query, start model.Time) ContinuousAccess {
	r := &s.reader
	defer func(present model.Interval) { r.interval, r.isFuture, r.recordsMemberships = present, false, false }(r.interval)
	var access ContinuousAccess
	// extendAccess looks for one grant and path that are valid from earliest through latest.
	extendAccess := func(earliest, latest model.Time) pb.Reason {
		var path []model.ID
		var decision model.Decision
		r.interval, r.isFuture = model.Interval{Earliest: earliest, Latest: latest}, earliest > start
		r.recordsMemberships, r.requiredMemberships = true, r.requiredMemberships[:0]
		r.hasReadDelegatorGroups = false
		r.decideQuery(&query, &path, &decision)
		access.HasReadDelegatorGroups = access.HasReadDelegatorGroups || r.hasReadDelegatorGroups
		s.changedIndex = max(s.changedIndex, decision.ChangedIndex)
		if decision.Reason == pb.Reason_ALLOWED {
			if decision.NotBefore <= start {
				access.Records = access.Records[:0]
			}
			access.ExpiresAt, access.Records = decision.ExpiresAt, append(append(access.Records, decision.GrantID), path...)
			access.Records = append(access.Records, r.requiredMemberships...)
		}
		return decision.Reason
	}
	if access.Reason = extendAccess(start, start); access.Reason != pb.Reason_ALLOWED {
		return access
	}
	// A search finds the oldest grant. Among many that overlap, doubling minGain skips most of them.
	var minGain model.Time
	for range maxContinuousSearchCount {
		switch end := access.ExpiresAt; {
		case extendAccess(end, end+minGain) == pb.Reason_ALLOWED:
			minGain = 2 * min(access.ExpiresAt-end, (model.MaxTime-access.ExpiresAt)/2)
		case minGain == 0:
			return access
		default:
			minGain = 0
		}
	}
	access.IsTruncated = true
	return access
}

// WalkRevocationSources visits each record whose revocation, or whose holder's, revokes the record with
// id: itself, its ancestors and the memberships on their paths. holder is valid only during visit.
func (s *Snapshot) WalkRevocationSources(id model.ID, visit func(source model.ID, holder string)) {
	blocks := s.reader.arena
	var visitRecord func(*storedGrant)
	visitRecord = func(record *storedGrant) {
		visit(record.getID(), blocks.getName(record.subject).getText())
		if record.parent != 0 {
			for _, source := range append(slices.Clone(record.getPath()), record.parent) {
				visitRecord(blocks.getGrant(source))
			}
		}
	}
	if record := s.findRecord(id); record != nil {
		visitRecord(record)
	}
}

// FindHolder returns the subject or the group key of a stored grant or membership, and the root of a grant's pattern.
func (s *Snapshot) FindHolder(id model.ID) (holder, root string, isFound bool) {
	record := s.findRecord(id)
	if record == nil {
		return "", "", false
	}
	return s.copyName(record.subject), string(record.getRootBytes()), true
}
