package state_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

func TestReclamationDeletesEverythingInBoundedSlices(t *testing.T) {
	const budget = 10
	f := statetest.NewFixture(t)
	counter := &statetest.CountingStore{Store: f.Store}
	f.Store = counter
	f.ReopenMachine(state.Options{ReclaimBudget: budget})
	for range 100 {
		f.IssueChain()
	}
	f.IssueGrant("bob", 24*time.Hour)
	f.ApplyWrites("admin", f.NewRevokeSubject("alice"), f.NewRevokeSubject("bob"))
	reclaimAfter := func(duration time.Duration) {
		f.AdvanceTime(duration)
		for range 50 {
			counter.ChangeCount = 0
			f.AdvanceTime(time.Millisecond)
			testutil.RequireEqual(t, "changes are within the budget", counter.ChangeCount <= budget+1, true)
		}
	}

	reclaimAfter(3 * time.Hour)
	testutil.RequireEqual(t, "outcome count", f.CountKeys(keyspace.PrefixOutcome), 0)
	testutil.RequireEqual(t, "grant count", f.CountKeys(keyspace.PrefixGrant), 1)
	testutil.RequireEqual(t, "subject revocation count", f.CountKeys(keyspace.PrefixSubjectRevocation), 1)
	f.ReopenMachine(state.Options{})
	f.ExpectCheck("bob", "docs/a", pb.Reason_REVOKED)

	reclaimAfter(30 * time.Hour)
	testutil.RequireEqual(t, "key count", f.CountKeys(keyspace.PrefixGrant, keyspace.PrefixListing, keyspace.PrefixSubjectRevocation), 0)
	testutil.RequireEqual(t, "grants in memory", f.Machine.GetIndex().GetGrantCount(), 0)
}

func TestTicksAndNewGrantsReadNothing(t *testing.T) {
	f := statetest.NewFixture(t)
	f.AdvanceTime(time.Second)
	counter := &statetest.CountingStore{Store: f.Store}
	f.ReplaceMachineStore(counter)
	before := f.Machine.GetSummary()
	f.AdvanceTime(time.Second)
	testutil.RequireEqual(t, "changes of a tick", counter.ChangeCount, 1)
	testutil.RequireEqual(t, "reads of a tick", counter.ReadCount, 0)
	f.IssueGrant("alice", time.Hour)
	testutil.RequireEqual(t, "reads of a grant", counter.ReadCount, 0)
	after := f.Machine.GetSummary()
	testutil.RequireEqual(t, "parts keep their identity", before.Access == after.Access && &before.Nodes[0] == &after.Nodes[0], true)
}

func TestResultsAreLimitedToTheIncarnation(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ReopenMachine(state.Options{Incarnation: 7})
	entry := f.NewEntry(statetest.NewCaller("admin"), f.NewGrant("alice", time.Hour))
	entry.Proposals = append(entry.Proposals, &wire.Proposal{OriginIncarnation: 7, RequestId: 9})
	results := f.ApplyEntry(entry).Results
	testutil.RequireEqual(t, "result count", len(results), 1)
	testutil.RequireEqual(t, "request ID", results[0].RequestID, 9)
	f.ExpectCheck("alice", "docs", pb.Reason_ALLOWED)
}

func TestStorageFailureHaltsWithoutRecordingAnOutcome(t *testing.T) {
	f := statetest.NewFixture(t)
	write := f.NewRevoke(f.IssueGrant("alice", time.Hour))
	entries := []state.Entry{{Index: f.Machine.GetSummary().Index + 1, Data: f.NewEntry(statetest.NewCaller("admin"), write)}}
	deviceError := errors.New("device failed")
	for _, store := range []kv.Store{&statetest.CountingStore{Store: f.Store, GetError: deviceError}, f.Store} {
		f.ReplaceMachineStore(store)
		_, err := f.Machine.Apply(entries)
		testutil.RequireEqual(t, "Apply returns the device error", errors.Is(err, deviceError), true)
	}
	f.ReopenMachine(state.Options{})
	f.ExpectWrite("admin", write, statetest.Succeeded)
}

func TestApplyRefusesAGapInTheLog(t *testing.T) {
	f := statetest.NewFixture(t)
	_, err := f.Machine.Apply([]state.Entry{{Index: f.Machine.GetSummary().Index + 2}})
	testutil.RequireEqual(t, "Apply failed", err != nil, true)
}

func TestOpenReportsUndecodableValuesAsCorruption(t *testing.T) {
	f := statetest.NewFixture(t)
	batch := f.Store.NewBatch()
	batch.Set(tables.ProgressKey, []byte{0xff})
	testutil.RequireNoError(t, batch.Commit(false))
	_, err := state.Open(f.Store, state.Options{})
	testutil.RequireEqual(t, "Open returns ErrCorrupt", errors.Is(err, kv.ErrCorrupt), true)
}

func TestReaderMatchesItsSummaryDuringApply(t *testing.T) {
	f := statetest.NewFixture(t)
	firstIndex := f.Machine.GetSummary().Index
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for range 200 {
			f.ApplyWrites("admin", f.NewGrant("alice", time.Hour))
		}
	})
	for range 200 {
		response, err := f.NewReader().ListGrants(statetest.NewCaller("alice"), &pb.ListGrantsRequest{PageSize: queries.MaxPageSize})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "grant count", uint64(len(response.Grants)), response.Index-firstIndex)
	}
}
