package state_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/storage/memorykv"
)

// transactionAwareScans are the functions that may scan the store within a log entry. Each merges the changes of
// its transaction into the scan, or runs only in an entry that starts a transaction.
var transactionAwareScans = []string{
	"ListUnexpiredIDs", "ListRequestIDs", "HasAssignments", "getImportCache", "ScanGroupsBeforeEntry", "migrateData",
}

// scanCheckingStore fails the test on any other scan within a log entry.
type scanCheckingStore struct {
	kv.Store
	t *testing.T
}

func (s scanCheckingStore) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	var counters [64]uintptr
	var callers []string
	for frames, hasMore := runtime.CallersFrames(counters[:runtime.Callers(2, counters[:])]), true; hasMore; {
		var frame runtime.Frame
		frame, hasMore = frames.Next()
		callers = append(callers, frame.Function[strings.LastIndex(frame.Function, ".")+1:])
	}
	if slices.Contains(callers, "applyEntry") &&
		!slices.ContainsFunc(callers, func(name string) bool { return slices.Contains(transactionAwareScans, name) }) {
		s.t.Fatalf("a scan within a log entry misses the changes of its transaction; its callers are %v", callers)
	}
	return s.Store.Scan(lower, upper, visit)
}

// recordHistoryOfAllKinds starts in firstFormat, and adds the successful writes to successCounts.
func recordHistoryOfAllKinds(
	t *testing.T, seed uint64, firstFormat, maxFormat migration.Format, successCounts map[string]int,
) (start *bytes.Buffer, history []statetest.RecordedEntry) {
	f := statetest.NewFixtureOfFormat(t, firstFormat)
	start, f.Random = &bytes.Buffer{}, rand.New(rand.NewPCG(seed, 0))
	testutil.RequireNoError(t, f.Store.Export(start, nil))
	f.ReplaceMachineStore(scanCheckingStore{f.Store, t})
	generator := statetest.NewEntryGenerator(f)
	for range 400 {
		data := generator.DrawEntry(maxFormat)
		applied := f.ApplyEntry(data)
		generator.ObserveResults(data, applied.Results)
		history = f.AppendRecordedEntry(history, data, applied)
	}
	for name, count := range generator.SuccessCounts {
		successCounts[name] += count
	}
	return start, history
}

func importStore(t *testing.T, image *bytes.Buffer) *memorykv.Volume {
	volume := memorykv.NewVolume()
	testutil.RequireNoError(t, volume.Import("state", image))
	return volume
}

// stalledArchive seals nothing, so the reclamation pauses after each jump of the floor.
type stalledArchive struct{ auditlog.NoArchive }

func (stalledArchive) GetSealedSequence(uint64) uint64 { return 0 }

// replayHistory applies history to the state in volume, in random transactions and with random crashes and transfers.
func replayHistory(t *testing.T, seed uint64, volume *memorykv.Volume, history []statetest.RecordedEntry) {
	random := rand.New(rand.NewPCG(seed, 1))
	f := &statetest.Fixture{TB: t, Store: statetest.OpenStore(t, volume)}
	options := state.Options{ReclaimBudget: 1 << (seed % 8)}
	if seed%3 == 0 {
		options.AuditArchive = stalledArchive{}
	}
	for f.ReopenMachine(options); ; {
		remaining := history[f.Machine.GetSummary().Index+1-history[0].Index:]
		if len(remaining) == 0 {
			return
		}
		batch := remaining[:min(len(remaining), 1+random.IntN(1+int(seed)*2))]
		var entries []state.Entry
		var expected string
		for _, recorded := range batch {
			entries, expected = append(entries, recorded.Entry), expected+recorded.Results
		}
		applied, err := f.Machine.Apply(entries)
		testutil.RequireNoError(t, err)
		last := batch[len(batch)-1]
		testutil.RequireEqual(t, fmt.Sprint("results of seed ", seed), statetest.DescribeResults(applied.Results), expected)
		testutil.RequireEqual(t, fmt.Sprint("outcome hash of seed ", seed), applied.Summary.GetOutcomeHash(), last.OutcomeHash)
		if last.State != "" {
			testutil.RequireEqual(t, fmt.Sprint("state of seed ", seed), f.DescribeStateAtFloor(), last.State)
		}

		switch random.IntN(12) {
		case 0:
			volume = volume.Crash(random)
		case 1:
			var image bytes.Buffer
			testutil.RequireNoError(t, f.Store.Export(&image, nil))
			volume = importStore(t, &image)
		default:
			continue
		}
		f.Store = statetest.OpenStore(t, volume)
		f.ReopenMachine(options)
	}
}

// rareWrites are sequences that the random histories do not reach: an inactive user under a linked name, the correction
// of a shared external ID, and the removal of a second membership of a pending request's requester.
var rareWrites = []string{
	`link_subject {subject: "ann" other_subject: "ann-key"}`,
	`put_directory_entry {entry {kind: USER entry_id: "u" external_id: "100001" name: "ann" target: "ann"}}`,
	`put_directory_entry {entry {kind: USER entry_id: "u" external_id: "100001" name: "ann" target: "ann" revision: 1 active: true}}`,
	`put_directory_entry {entry {kind: USER entry_id: "v" external_id: "100001" name: "bob" target: "bob" active: true}}`,
	`put_directory_entry {entry {kind: USER entry_id: "u" external_id: "100001" name: "ann" target: "ann" revision: 2}}`,
	`put_directory_entry {entry {kind: USER entry_id: "v" external_id: "100002" name: "bob" target: "bob" revision: 1 active: true}}`,
	`create_group {group: "team"}`,
	`add_member {group: "team" subject: "admin" ttl {seconds: 9000}}`,
	`create_entitlement {entitlement {name: "db" resource: "db" actions: "read" requesters {stored_groups: "team"}
		approvers {subjects: "bob"} required_approvals: 1}}`,
	`request_access {entitlement: "db" actions: "read" justification: "outage"}`,
	`add_member {group: "team" subject: "admin" owner: "file" ttl {seconds: 600}}`,
	`remove_member {group: "team" subject: "admin" owner: "file"}`,
	`remove_member {group: "team" subject: "admin"}`,
}

func TestResultsDoNotDependOnBatchingReclamationOrRestarts(t *testing.T) {
	t.Run("long chains of grants and requests", func(t *testing.T) {
		t.Parallel()
		for seed := range uint64(8) {
			var start bytes.Buffer
			testutil.RequireNoError(t, statetest.NewFixture(t).Store.Export(&start, nil))
			replayHistory(t, seed, importStore(t, &start), statetest.RecordRandomHistory(t, seed))
		}
	})
	t.Run("rare sequences", func(t *testing.T) {
		t.Parallel()
		f, start := statetest.NewFixture(t), &bytes.Buffer{}
		testutil.RequireNoError(t, f.Store.Export(start, nil))
		f.ReplaceMachineStore(scanCheckingStore{f.Store, t})
		var history []statetest.RecordedEntry
		for _, write := range rareWrites {
			data := f.NewEntry(statetest.NewCaller("admin"), f.ParseWrite("%s", write))
			applied := f.ApplyEntry(data)
			testutil.RequireEqual(t, "error of "+write, applied.Results[0].Writes[0].GetError().GetMessage(), "")
			history = f.AppendRecordedEntry(history, data, applied)
		}
		for seed := range uint64(8) {
			replayHistory(t, seed, importStore(t, bytes.NewBuffer(start.Bytes())), history)
		}
	})
	t.Run("every kind of write", func(t *testing.T) {
		t.Parallel()
		successCounts := map[string]int{}
		formats := [][2]migration.Format{
			{migration.LatestFormat, migration.LatestFormat}, {migration.Format5, migration.Format5},
			{migration.Format3, migration.Format4}, {migration.Format3, migration.LatestFormat},
		}
		for seed := range uint64(12) {
			start, history := recordHistoryOfAllKinds(t, seed, formats[seed%4][0], formats[seed%4][1], successCounts)
			replayHistory(t, seed, importStore(t, start), history)
		}
		t.Log(successCounts)
		stepFields := (&pb.AtomicStep{}).ProtoReflect().Descriptor().Fields()
		for _, kind := range writekind.ListKinds() {
			if successCounts[kind.Name] == 0 || stepFields.ByTextName(kind.Name) != nil && successCounts["atomic "+kind.Name] == 0 {
				t.Errorf("no write or no atomic step of the kind %q succeeded; adapt its samples in statetest", kind.Name)
			}
		}
	})
}
