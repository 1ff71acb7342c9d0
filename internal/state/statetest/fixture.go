package statetest

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/storage/pebblekv"
	"polaris.example/grantd/internal/wire"
)

const (
	StartTime     = 1_800_000_000 * model.Time(time.Second)
	IntervalWidth = 10 * time.Millisecond
)

// Fixture is a Machine with a log and a clock. The subjects "admin", "auditor"
// and "checker" have the roles of those names.
type Fixture struct {
	testing.TB
	WriteFactory
	Store   kv.Store
	Machine *state.Machine
	// machineStore is the store as machine sees it.
	machineStore *replaceableStore
	// ClockFailure, if set, makes entries carry no clock.
	ClockFailure string
	Capacity     wire.Capacity
}

func OpenStore(t testing.TB, volume kv.Volume) kv.Store {
	t.Helper()
	store, err := volume.Open("state", kv.ProfileState)
	testutil.RequireNoError(t, err)
	return store
}

func NewFixture(t testing.TB) *Fixture {
	return NewFixtureOnStore(t, OpenStore(t, memorykv.NewVolume()))
}

func NewFixtureOnStore(t testing.TB, store kv.Store) *Fixture {
	f := &Fixture{TB: t, Store: store, WriteFactory: WriteFactory{Random: rand.New(rand.NewPCG(1, 2)), Now: StartTime}}
	f.ReopenMachine(state.Options{})
	f.ApplyEntry(NewFirstEntry())
	f.ExpectWrite("admin", f.NewAddRole("auditor", "auditor"), Succeeded)
	f.ExpectWrite("admin", f.NewAddRole("checker", "checker"), Succeeded)
	return f
}

func NewFirstEntry() *wire.LogEntry {
	return &wire.LogEntry{ClusterFormat: uint32(migration.LatestFormat), ColdStart: &wire.ColdStart{
		Members: []*wire.Member{{RaftId: 1, Node: "a1", Role: wire.Member_VOTER}},
		Nodes:   []*pb.Node{NewNode("a1", true, 1), NewNode("b1", true, 2), NewNode("c9", false, 3)},
		Admins:  []string{"admin"},
	}}
}

func NewNode(name string, isVoter bool, keySeed byte) *pb.Node {
	peerKey, witnessKey := [32]byte{keySeed, 1}, [32]byte{keySeed, 2}
	return &pb.Node{
		Name: name, Site: name[:1], Voter: isVoter, PeerAddress: name + ":1", GrpcAddress: name + ":2",
		PeerKeys: [][]byte{peerKey[:]}, WitnessKeys: [][]byte{witnessKey[:]},
	}
}

func NewCaller(subject string) *wire.Caller {
	return &wire.Caller{Subject: subject, CertificateSerial: "1", NotAfterUnixNanos: math.MaxInt64}
}

func (f *Fixture) ReopenMachine(options state.Options) {
	f.Helper()
	var err error
	f.machineStore = &replaceableStore{f.Store}
	f.Machine, err = state.Open(f.machineStore, options)
	testutil.RequireNoError(f, err)
}

type replaceableStore struct{ kv.Store }

// ReplaceMachineStore makes the Machine use store until it is reopened. Its caches remain.
func (f *Fixture) ReplaceMachineStore(store kv.Store) { f.machineStore.Store = store }

func (f *Fixture) GetInterval() model.Interval {
	return model.Interval{Earliest: f.Now, Latest: f.Now.Add(IntervalWidth)}
}

// NewEntry returns a tick if there are no writes.
func (f *Fixture) NewEntry(caller *wire.Caller, writes ...*pb.Write) *wire.LogEntry {
	entry := &wire.LogEntry{ClockFailure: f.ClockFailure, Capacity: f.Capacity}
	if f.ClockFailure == "" {
		entry.Clock = &wire.ClockRecord{
			EarliestUnixNanos: int64(f.GetInterval().Earliest),
			LatestUnixNanos:   int64(f.GetInterval().Latest),
			Evidence:          []*wire.Evidence{{Observation: &wire.Observation{}}},
		}
	}
	if len(writes) > 0 {
		entry.Proposals = []*wire.Proposal{{Caller: caller, Writes: writes, Format: uint32(migration.LatestFormat)}}
		if f.ClockFailure != "" && f.Machine.GetSummary().GetClusterFormat() >= migration.Format6 {
			entry.Proposals[0].LatestArrivalUnixNanos = int64(f.GetInterval().Latest)
		}
	}
	return entry
}

// NewBatchEntry is NewEntry with the order constraints of writes.
func (f *Fixture) NewBatchEntry(caller *wire.Caller, writes ...*pb.Write) *wire.LogEntry {
	entry := f.NewEntry(caller, writes...)
	for _, constraint := range writekind.ListOrderConstraints(writes) {
		entry.Proposals[0].OrderConstraints = append(entry.Proposals[0].OrderConstraints,
			&wire.OrderConstraint{WriteIndex: uint32(constraint.WriteIndex), LaterOperationId: constraint.LaterOperationID})
	}
	return entry
}

func (f *Fixture) ApplyEntry(data *wire.LogEntry) state.Applied {
	f.Helper()
	index := f.Machine.GetSummary().Index + 1
	applied, err := f.Machine.Apply([]state.Entry{{Index: index, Term: 1, Hash: [32]byte{byte(index)}, Data: data}})
	testutil.RequireNoError(f, err)
	return applied
}

func (f *Fixture) AdvanceTime(duration time.Duration) {
	f.Now = f.Now.Add(duration)
	f.ApplyEntry(f.NewEntry(nil))
}

func (f *Fixture) ApplyWrites(subject string, writes ...*pb.Write) []*pb.WriteResult {
	return f.ApplyEntry(f.NewEntry(NewCaller(subject), writes...)).Results[0].Writes
}

func (f *Fixture) ExpectWrite(subject string, write *pb.Write, reason string, fragments ...string) *pb.WriteResult {
	f.Helper()
	result := f.ApplyWrites(subject, write)[0]
	RequireReason(f, apierror.FromProto(result.Error), reason, fragments...)
	return result
}

func (f *Fixture) ExpectCheck(subject, resource string, expected pb.Reason) {
	f.Helper()
	testutil.RequireEqual(f, "check of "+subject+" on "+resource, f.DecideCheck(subject, resource).Reason, expected)
}

func (f *Fixture) DecideCheck(subject, resource string) model.Decision {
	summary := f.Machine.GetSummary()
	query := model.Query{Subject: subject, Action: "read", Resource: resource}
	return f.Machine.GetIndex().Decide(query, model.Horizon{Index: summary.Index, Floor: summary.Floor}, f.GetInterval())
}

// WriteFactory builds writes with new operation IDs, and needs no Machine.
type WriteFactory struct {
	Random *rand.Rand
	Now    model.Time
}

func (f *WriteFactory) NewIDAt(instant model.Time) string {
	id := keyspace.GetFirstOperationID(instant)
	binary.BigEndian.PutUint64(id[8:], f.Random.Uint64()>>2|1<<63)
	id[6] = 0x70
	return uuid.UUID(id).String()
}

func (f *WriteFactory) NewID() string { return f.NewIDAt(f.Now) }

func NewPebbleFixture(b *testing.B) *Fixture {
	volume, err := pebblekv.OpenVolume(b.TempDir(), pebblekv.Options{Logger: slog.New(slog.DiscardHandler)})
	testutil.RequireNoError(b, err)
	store := OpenStore(b, volume)
	b.Cleanup(func() {
		testutil.RequireNoError(b, store.Close())
		testutil.RequireNoError(b, volume.Close())
	})
	return NewFixtureOnStore(b, store)
}

// ApplyWithEvidence applies an entry whose clock record has a realistic size.
func (f *Fixture) ApplyWithEvidence(subject string, writes ...*pb.Write) []*pb.WriteResult {
	entry := f.NewEntry(NewCaller(subject), writes...)
	entry.Clock.Evidence = newEvidence(f.Now)
	return f.ApplyEntry(entry).Results[0].Writes
}

// RepeatWrite applies writeCount results of newWrite in one entry.
func (f *Fixture) RepeatWrite(caller string, writeCount int, newWrite func() *pb.Write) {
	writes := make([]*pb.Write, writeCount)
	for position := range writes {
		writes[position] = newWrite()
	}
	f.ApplyWrites(caller, writes...)
}

func (f *Fixture) ExpectWriteBy(caller *wire.Caller, write *pb.Write, reason string, fragments ...string) *pb.WriteResult {
	f.Helper()
	result := f.ApplyEntry(f.NewEntry(caller, write)).Results[0].Writes[0]
	RequireReason(f, apierror.FromProto(result.Error), reason, fragments...)
	return result
}

// NewFormat1Fixture returns a cluster that still has a node of version 0.1.0.
func NewFormat1Fixture(t *testing.T) *Fixture {
	f, entry := NewFixture(t), NewFirstEntry()
	f.Store, entry.ClusterFormat = OpenStore(t, memorykv.NewVolume()), 0
	f.ReopenMachine(state.Options{})
	f.ApplyEntry(entry)
	return f
}

// NewFixtureOfFormat returns a cluster of format, in which "admin" and "auditor" have their roles.
func NewFixtureOfFormat(t *testing.T, format migration.Format) *Fixture {
	f := NewFormat1Fixture(t)
	f.RaiseFormat(format)
	f.ExpectWrite("admin", f.NewAddRole("auditor", "auditor"), Succeeded)
	return f
}

// RaiseFormat completes an upgrade.
func (f *Fixture) RaiseFormat(format migration.Format) {
	f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(format)})
}

// ParseWrite returns the write in protobuf text format, with a new operation ID.
func (f *Fixture) ParseWrite(format string, arguments ...any) *pb.Write {
	f.Helper()
	write := &pb.Write{}
	testutil.RequireNoError(f, prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), write))
	_, operationID := writekind.GetRequest(write)
	*operationID = f.NewID()
	return write
}

// RunWrite applies a write that must succeed, and completes its removal report.
func (f *Fixture) RunWrite(caller, format string, arguments ...any) *pb.WriteResult {
	f.Helper()
	write := f.ParseWrite(format, arguments...)
	RequireReason(f, state.ValidateWrite(write), Succeeded)
	result := f.ExpectWrite(caller, write, Succeeded)
	if retry := f.ExpectWrite(caller, write, Succeeded); !proto.Equal(result, retry) {
		f.Fatalf("the retry returned {%v}, expected {%v}", retry, result)
	}
	f.Machine.ReportRemovals([]*pb.Write{write}, []*pb.WriteResult{result})
	return result
}

func (f *Fixture) ExpectRefusal(caller, reason, format string, arguments ...any) {
	f.Helper()
	f.ExpectWrite(caller, f.ParseWrite(format, arguments...), reason)
}

// ExpectStoredCheck is ExpectCheck, both before and after a restart.
func (f *Fixture) ExpectStoredCheck(subject, resource string, expected pb.Reason) {
	f.Helper()
	f.ExpectCheck(subject, resource, expected)
	f.ReopenMachine(state.Options{})
	f.ExpectCheck(subject, resource, expected)
}
