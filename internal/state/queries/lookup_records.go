package queries

import (
	"iter"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/tables"
)

// lookupRecords is what a lookup reads beside the check index: the present state, or a pastaccess.State.
type lookupRecords interface {
	WalkIDs(after model.ID, listings ...keyspace.Listing) iter.Seq[model.ID]
	FindGrant(id model.ID) (entity.Grant, bool)
	ExpandActions(actions, sets []string) []string
	denyRuleFinder
}

type denyRuleFinder interface {
	FindDenyRule(name string) *pb.DenyRule
}

// presentRecords implements lookupRecords.
type presentRecords struct {
	view    *tables.Snapshot
	buckets []keyspace.Bucket
}

func (p presentRecords) WalkIDs(after model.ID, listings ...keyspace.Listing) iter.Seq[model.ID] {
	return p.view.Listings.MergeListings(p.buckets, after, listings...)
}

func (p presentRecords) FindGrant(id model.ID) (entity.Grant, bool) {
	return p.view.Grants.FindGrant(id)
}

func (p presentRecords) ExpandActions(actions, sets []string) []string {
	return p.view.ActionSets.ExpandActions(actions, sets)
}

func (p presentRecords) FindDenyRule(name string) *pb.DenyRule {
	return p.view.Summary.FindDenyRule(name)
}
