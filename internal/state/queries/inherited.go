package queries

import (
	"iter"
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/tables"
)

const (
	includeInheritedField = "include_inherited"
	// maxAncestorCount bounds the listings that a query with include_inherited merges.
	maxAncestorCount = 1024
)

func requireMember(member string) *apierror.Error {
	if member == "" {
		return apierror.NewInvalid(includeInheritedField, "requires the subject or the group that inherits")
	}
	return nil
}

// listAncestors returns member, a result of JoinGrantee, and then the keys of the groups that it is in at the floor.
func (r *Reader) listAncestors(member string) ([]string, *apierror.Error) {
	if refusal := requireMember(member); refusal != nil {
		return nil, refusal
	}
	r.changedIndex = r.summary.Index
	snapshot := r.view.Graph.OpenSnapshot(r.summary.GetHorizon(), model.Interval{Earliest: r.summary.Floor, Latest: r.summary.Floor})
	defer snapshot.Close()
	grantees := snapshot.ListAncestors(member)
	if groupCount := len(grantees) - 1; groupCount > maxAncestorCount {
		return nil, apierror.NewForField(apierror.LimitExceeded, includeInheritedField,
			"%s is in %d groups, and the limit is %d", entity.QuoteGrantee(member), groupCount, maxAncestorCount)
	}
	return grantees, nil
}

// grantSource implements auditlog.GrantSource.
type grantSource struct{ view *tables.Snapshot }

func (s grantSource) WalkHeldRecords(grantees []string, after model.ID) iter.Seq2[entity.Grant, uint64] {
	deletions := tables.NewGroupDeletionFinder(s.view.View)
	return func(yield func(entity.Grant, uint64) bool) {
		listings := keyspace.NewListings(keyspace.ListingBySubject, grantees)
		for g := range s.view.WalkGrants(s.view.Listings.MergeListings(s.view.Listings.ListSearchedBuckets(true), after, listings...)) {
			revokedIndex := s.view.Grants.GetRevokedIndex(g.ID)
			if g.MemberOf != "" {
				revokedIndex = getEndIndex(revokedIndex, deletions.FindDeletion(g).GetIndex())
			}
			if slices.Contains(grantees, g.Subject) && !yield(g, revokedIndex) {
				return
			}
		}
	}
}

func (s grantSource) FindFollowedSets(id model.ID) (sets []string, isKnown bool) {
	g, exists := s.view.Grants.FindRecord(id)
	if !exists {
		return nil, false
	}
	return listFollowedSets(s.view, g), true
}
