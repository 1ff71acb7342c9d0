package index

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

func TestDenialDependsOnTheEndedMembershipsThatItSkips(t *testing.T) {
	const createdIndex, revokedIndex = 1, 2
	x, query, recordCount := New(), newQuery("alice", "read", "a"), 0
	addRecord := func(record model.Record) model.ID {
		record.ID, record.ExpiresAt = newTestID(createdIndex, recordCount), startTime.Add(time.Hour)
		recordCount++
		x.Add(record)
		return record.ID
	}
	// This grant outranks every ended path, so no later pass visits the skipped memberships.
	addRecord(
		model.Record{
			Subject:    query.Subject,
			NotBefore:  startTime.Add(1),
			Permission: model.Permission{Actions: []string{query.Action}, Resource: query.Resource},
		},
	)
	var memberships []model.ID
	for number := range minSkippingEdgeCount {
		group := fmt.Sprint("team", number)
		addRecord(
			model.Record{Subject: model.GetGroupKey(group), Permission: model.Permission{Actions: []string{query.Action}, Resource: query.Resource}},
		)
		memberships = append(memberships, addRecord(model.Record{Subject: query.Subject, MemberOf: group}))
	}
	for _, id := range memberships {
		x.Revoke(id, revokedIndex)
	}
	decideAt := func(index uint64) model.Decision {
		return x.Decide(query, model.Horizon{Index: index, Floor: startTime}, model.Interval{Earliest: startTime, Latest: startTime})
	}

	// The first check fills the cache of ended edges, and the second reads it.
	for range 2 {
		denial := decideAt(revokedIndex)
		testutil.RequireEqual(t, "reason", denial.Reason, pb.Reason_NOT_YET_VALID)
		testutil.RequireEqual(t, "ChangedIndex of the denial", denial.ChangedIndex, revokedIndex)
	}
	testutil.RequireEqual(t, "reason before the revocations", decideAt(createdIndex).Reason, pb.Reason_ALLOWED)
}

func TestSearchForAContinuationKeepsTheCacheOfEndedEdges(t *testing.T) {
	x, query, expiresAt := New(), newQuery("alice", "read", "a"), startTime.Add(time.Hour)
	for number := range minSkippingEdgeCount {
		group := fmt.Sprint("team", number)
		x.Add(model.Record{
			ID: newTestID(1, 2*number), Subject: model.GetGroupKey(group),
			ExpiresAt:  expiresAt.Add(time.Hour),
			Permission: model.Permission{Actions: []string{query.Action}, Resource: query.Resource},
		})
		membership := model.Record{ID: newTestID(1, 2*number+1), Subject: query.Subject, MemberOf: group, ExpiresAt: startTime}
		if number == minSkippingEdgeCount-1 {
			membership.ExpiresAt = expiresAt
		}
		x.Add(membership)
	}
	horizon, interval := model.Horizon{Index: 1, Floor: startTime}, model.Interval{Earliest: startTime, Latest: startTime}
	countCheckSteps := func() int {
		var budget Budget
		x.DecideWithinBudget([]model.Query{query}, horizon, interval, make([]model.Decision, 1), &budget)
		return budget.StepCount
	}
	countCheckSteps() // This check fills the cache.
	expected := countCheckSteps()
	snapshot := x.OpenSnapshot(horizon, interval)
	defer snapshot.Close()
	testutil.RequireEqual(t, "continuous expiry", snapshot.FindContinuousExpiry(query, expiresAt), expiresAt)
	testutil.RequireEqual(t, "steps of the next check", countCheckSteps(), expected)
}
