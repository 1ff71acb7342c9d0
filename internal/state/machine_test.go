package state

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// countingStore counts the reads and the changed keys of an Apply.
type countingStore struct {
	kv.Store
	readCount, changeCount int
	// getError, if set, fails every Get.
	getError error
}

func (s *countingStore) Get(key []byte) ([]byte, bool, error) {
	s.readCount++
	if s.getError != nil {
		return nil, false, s.getError
	}
	return s.Store.Get(key)
}

func (s *countingStore) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	s.readCount++
	return s.Store.Scan(lower, upper, visit)
}

func (s *countingStore) NewBatch() kv.Batch { return countingBatch{s.Store.NewBatch(), s} }

type countingBatch struct {
	kv.Batch
	store *countingStore
}

func (b countingBatch) Set(key, value []byte) {
	b.store.changeCount++
	b.Batch.Set(key, value)
}

func (b countingBatch) Delete(key []byte) {
	b.store.changeCount++
	b.Batch.Delete(key)
}

// describeState returns everything observable except the index, the floor and the outcomes.
func (f *fixture) describeState() string {
	var description strings.Builder
	summary := f.machine.GetSummary()
	fmt.Fprintln(&description, summary.Membership, summary.Nodes, *summary.Access.Clone(), summary.AccessChangedIndex, summary.dataLoss)
	grants, _ := f.listAllGrants("auditor", &pb.ListGrantsRequest{IncludeInactive: true})
	fmt.Fprintln(
		&description,
		grants,
		slices.Sorted(maps.Keys(summary.entitlements.byName)),
		f.listRequests("auditor", pb.ListRequestsRequest_ALL),
	)
	for _, subject := range allCallers {
		fmt.Fprintln(
			&description,
			f.listRequests(subject, pb.ListRequestsRequest_SCOPE_UNSPECIFIED),
			f.listRequests(subject, pb.ListRequestsRequest_APPROVABLE),
		)
		grants, _ = f.listAllGrants(subject, &pb.ListGrantsRequest{Subject: subject, IncludeInactive: true})
		decision := f.decideCheck(subject, "docs/a")
		fmt.Fprintln(&description, joinSubjects(grants), decision.Reason, decision.GrantID)
	}
	return description.String()
}

// recordedEntry is an entry with its effect on a Machine that applied it alone and never restarted.
type recordedEntry struct {
	Entry
	results, state string
}

func describeResults(results []Result) string {
	var description strings.Builder
	for _, result := range results {
		for _, write := range result.Writes {
			fmt.Fprintln(&description, result.Index, write)
		}
	}
	return description.String()
}

// recordRandomHistory spans about a day, so that most grants and outcomes are reclaimed.
func recordRandomHistory(t *testing.T, seed uint64) []recordedEntry {
	f := newFixture(t)
	f.random = rand.New(rand.NewPCG(seed, 0))
	grants := []*pb.Grant{{Subject: "alice", GrantId: "g_00000000002a0000c0ffee42"}}
	requests := []*pb.AccessRequest{{RequestId: "r_00000000002a0000c0ffee42"}}
	var proposals []*wire.Proposal
	chooseRecent := func(count int) int { return count - 1 - f.random.IntN(min(count, 1<<f.random.IntN(8))) }
	newProposal := func() *wire.Proposal {
		subject, target := allCallers[3+f.random.IntN(4)], grants[chooseRecent(len(grants))]
		caller, write := "admin", f.newGrant(subject, time.Minute<<f.random.IntN(9))
		request, name := requests[chooseRecent(len(requests))], fmt.Sprint("docs", f.random.IntN(3))
		switch choice := f.random.IntN(70); {
		case choice < 12:
			caller, write = target.Subject, f.newDelegation(target, subject)
		case choice < 16:
			caller, write = allCallers[f.random.IntN(len(allCallers))], f.newRevoke(target)
		case choice < 22 && len(proposals) > 0:
			return proposals[chooseRecent(len(proposals))]
		case choice == 22:
			write = f.newRevokeSubject(subject)
		case choice == 23:
			write = f.newAddRole(subject, "auditor")
		case choice == 24:
			write = f.newRemoveRole(subject, "auditor")
		case choice == 25:
			write = f.newAcceptGrants()
		case choice < 40:
		case choice < 44:
			write = f.newEntitlement(name, uint32(f.random.IntN(3)))
		case choice == 44:
			write = f.newRevokeEntitlement(name)
		case choice == 45:
			write = f.newSuspension(subject)
		case choice < 49:
			write = f.newReinstatement(subject)
		case choice < 58:
			caller, write = subject, f.newRequest(name)
		case choice < 66:
			caller, write = subject, f.newApproval(request)
		case choice < 68:
			write = f.newDenial(request)
		default:
			write = f.newCancellation(request)
		}
		return &wire.Proposal{Caller: newCaller(caller), Writes: []*pb.Write{write}}
	}

	var history []recordedEntry
	for range 300 {
		f.now, f.clockFailure = f.now.Add(time.Second<<f.random.IntN(12)), ""
		if f.random.IntN(10) == 0 {
			f.clockFailure = apierror.ClockEvidenceStale
		}
		data := f.newEntry(nil)
		if f.random.IntN(100) == 0 {
			data.ColdStart = &wire.ColdStart{DataLoss: true}
		}
		for range f.random.IntN(6) {
			proposals = append(proposals, newProposal())
			data.Proposals = append(data.Proposals, proposals[len(proposals)-1])
		}
		applied := f.apply(data)
		for _, result := range applied.Results {
			if created := result.Writes[0].Grant; created != nil {
				grants = append(grants, created)
			}
			if request := result.Writes[0].Request; request != nil {
				requests = append(requests, request)
			}
		}
		entry := Entry{Index: applied.Summary.Index, Term: applied.Summary.Term, Hash: applied.Summary.Hash, Data: data}
		history = append(history, recordedEntry{entry, describeResults(applied.Results), ""})
		if len(history)%10 == 0 {
			history[len(history)-1].state = f.describeStateAtFloor()
		}
	}
	return history
}

func (f *fixture) describeStateAtFloor() string {
	atFloor := *f
	atFloor.now = f.machine.GetSummary().Floor
	return fmt.Sprintln(f.machine.GetSummary().encodeProgress(), atFloor.describeState())
}

func TestResultsDoNotDependOnBatchingReclamationOrRestarts(t *testing.T) {
	for seed := range uint64(8) {
		history := recordRandomHistory(t, seed)
		random, volume := rand.New(rand.NewPCG(seed, 1)), memorykv.NewVolume()
		f := newFixtureOnStore(t, openStore(t, volume))
		requireNoError(t, f.store.Flush())
		options := Options{ReclaimBudget: 1 << seed}
		for f.reopen(options); ; {
			remaining := history[f.machine.GetSummary().Index+1-history[0].Index:]
			if len(remaining) == 0 {
				break
			}
			batch := remaining[:min(len(remaining), 1+random.IntN(1+int(seed)*2))]
			var entries []Entry
			var expected string
			for _, recorded := range batch {
				entries, expected = append(entries, recorded.Entry), expected+recorded.results
			}
			applied, err := f.machine.Apply(entries)
			requireNoError(t, err)
			requireEqual(t, fmt.Sprint("results of seed ", seed), describeResults(applied.Results), expected)
			if expected = batch[len(batch)-1].state; expected != "" {
				requireEqual(t, fmt.Sprint("state of seed ", seed), f.describeStateAtFloor(), expected)
			}

			switch random.IntN(12) {
			case 0:
				volume = volume.Crash(random)
			case 1:
				var image bytes.Buffer
				requireNoError(t, f.store.Export(&image))
				volume = memorykv.NewVolume()
				requireNoError(t, volume.Import("state", &image))
			default:
				continue
			}
			f.store = openStore(t, volume)
			f.reopen(options)
		}
	}
}

func TestReclamationDeletesEverythingInBoundedSlices(t *testing.T) {
	const budget = 10
	f := newFixture(t)
	counter := &countingStore{Store: f.store}
	f.store = counter
	f.reopen(Options{ReclaimBudget: budget})
	for range 100 {
		f.issueChain()
	}
	f.issueGrant("bob", 24*time.Hour)
	f.applyWrites("admin", f.newRevokeSubject("alice"), f.newRevokeSubject("bob"))
	reclaimAfter := func(duration time.Duration) {
		f.advanceTime(duration)
		for range 50 {
			counter.changeCount = 0
			f.advanceTime(time.Millisecond)
			requireEqual(t, "changes are within the budget", counter.changeCount <= budget+1, true)
		}
	}

	reclaimAfter(3 * time.Hour)
	requireEqual(t, "outcome count", f.countKeys(prefixOutcome), 0)
	requireEqual(t, "grant count", f.countKeys(prefixGrant), 1)
	requireEqual(t, "subject revocation count", f.countKeys(prefixSubjectRevocation), 1)
	f.reopen(Options{})
	f.expectCheck("bob", "docs/a", pb.Reason_REVOKED)

	reclaimAfter(30 * time.Hour)
	requireEqual(t, "key count", f.countKeys(prefixGrant, prefixListing, prefixSubjectRevocation), 0)
	requireEqual(t, "grants in memory", f.machine.GetIndex().GetGrantCount(), 0)
}

func TestTicksAndNewGrantsReadNothing(t *testing.T) {
	f := newFixture(t)
	f.advanceTime(time.Second)
	counter := &countingStore{Store: f.store}
	f.machine.store = counter
	before := f.machine.GetSummary()
	f.advanceTime(time.Second)
	requireEqual(t, "changes of a tick", counter.changeCount, 1)
	requireEqual(t, "reads of a tick", counter.readCount, 0)
	f.issueGrant("alice", time.Hour)
	requireEqual(t, "reads of a grant", counter.readCount, 0)
	after := f.machine.GetSummary()
	requireEqual(t, "parts keep their identity", before.Access == after.Access && &before.Nodes[0] == &after.Nodes[0], true)
}

func TestResultsAreLimitedToTheIncarnation(t *testing.T) {
	f := newFixture(t)
	f.reopen(Options{Incarnation: 7})
	entry := f.newEntry(newCaller("admin"), f.newGrant("alice", time.Hour))
	entry.Proposals = append(entry.Proposals, &wire.Proposal{OriginIncarnation: 7, RequestId: 9})
	results := f.apply(entry).Results
	requireEqual(t, "result count", len(results), 1)
	requireEqual(t, "request ID", results[0].RequestID, 9)
	f.expectCheck("alice", "docs", pb.Reason_ALLOWED)
}

func TestStorageFailureHaltsWithoutRecordingAnOutcome(t *testing.T) {
	f := newFixture(t)
	write := f.newRevoke(f.issueGrant("alice", time.Hour))
	entries := []Entry{{Index: f.machine.GetSummary().Index + 1, Data: f.newEntry(newCaller("admin"), write)}}
	deviceError := errors.New("device failed")
	for _, store := range []kv.Store{&countingStore{Store: f.store, getError: deviceError}, f.store} {
		f.machine.store = store
		_, err := f.machine.Apply(entries)
		requireEqual(t, "Apply returns the device error", errors.Is(err, deviceError), true)
	}
	f.reopen(Options{})
	f.expectWrite("admin", write, succeeded)
}

func TestApplyRefusesAGapInTheLog(t *testing.T) {
	f := newFixture(t)
	_, err := f.machine.Apply([]Entry{{Index: f.machine.GetSummary().Index + 2}})
	requireEqual(t, "Apply failed", err != nil, true)
}

func TestOpenReportsUndecodableValuesAsCorruption(t *testing.T) {
	f := newFixture(t)
	batch := f.store.NewBatch()
	batch.Set(progressKey, []byte{0xff})
	requireNoError(t, batch.Commit(false))
	_, err := Open(f.store, Options{})
	requireEqual(t, "Open returns ErrCorrupt", errors.Is(err, kv.ErrCorrupt), true)
}

func TestReaderMatchesItsSummaryDuringApply(t *testing.T) {
	f := newFixture(t)
	firstIndex := f.machine.GetSummary().Index
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for range 200 {
			f.applyWrites("admin", f.newGrant("alice", time.Hour))
		}
	})
	for range 200 {
		response, err := f.newReader().ListGrants(newCaller("alice"), &pb.ListGrantsRequest{PageSize: maxPageSize})
		requireNoError(t, err)
		requireEqual(t, "grant count", uint64(len(response.Grants)), response.Index-firstIndex)
	}
}
