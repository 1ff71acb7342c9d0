package auditarchive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

const day = 24 * time.Hour

// fixture is two voters that apply the same log, and a clock.
type fixture struct {
	testing.TB
	source *rand.ChaCha8
	random *rand.Rand
	now    model.Time
	log    []state.Entry
	a, b   *voter
	// observations are those of five witnesses, each of which signs every 100 ms.
	observations [5]*wire.Observation
}

// voter implements Cluster.
type voter struct {
	*Archive
	fixture *fixture
	store   kv.Store
	machine *state.Machine
	isDown  bool
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t, source: rand.NewChaCha8([32]byte{1}), now: 1_800_000_000 * model.Time(time.Second)}
	f.random = rand.New(f.source)
	f.a, f.b = f.newVoter("a1", t.TempDir()), f.newVoter("b1", t.TempDir())
	f.applyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.LatestFormat), ColdStart: &wire.ColdStart{
		Members: []*wire.Member{{RaftId: 1, Node: "a1", Role: wire.Member_VOTER}}, Admins: []string{"admin"},
		Nodes: []*pb.Node{{Name: "a1", Voter: true}, {Name: "b1", Voter: true}},
	}})
	retention := &pb.SetAuditRetentionRequest{OperationId: f.newID(), Retention: &pb.AuditRetention{MaxBytes: 1 << 20}}
	f.applyWrites("admin", &pb.Write{Operation: &pb.Write_SetAuditRetention{SetAuditRetention: retention}})
	return f
}

// newVoter applies the log so far without an archive, so that its state has only the recent records, as an image does.
func (f *fixture) newVoter(node, directory string) *voter {
	v := &voter{fixture: f, Archive: New(Options{Directory: directory, Node: node, Logger: slog.New(slog.DiscardHandler)})}
	v.maintainer.cluster, v.maintainer.segmentBytes, v.maintainer.readClock = v, 256<<10, func() time.Time { return f.now.ToTime() }
	store, err := memorykv.NewVolume().Open("state", kv.ProfileState)
	testutil.RequireNoError(f, err)
	v.store = store
	v.machine, err = state.Open(store, state.Options{})
	testutil.RequireNoError(f, err)
	for _, entry := range f.log {
		_, err := v.machine.Apply([]state.Entry{entry})
		testutil.RequireNoError(f, err)
	}
	v.machine, err = state.Open(store, state.Options{AuditArchive: v.Archive})
	testutil.RequireNoError(f, err)
	return v
}

func (v *voter) NewReader() *queries.Reader {
	reader, err := v.machine.NewReader()
	testutil.RequireNoError(v.fixture, err)
	return reader
}

func (v *voter) OpenTransfer(source string, request *wire.TransferRequest) (io.ReadCloser, error) {
	peer, stream := map[string]*voter{"a1": v.fixture.a, "b1": v.fixture.b}[source], &bytes.Buffer{}
	if peer.isDown {
		return nil, errors.New("the node is down")
	}
	return io.NopCloser(stream), peer.WriteSegments(stream, request)
}

func (v *voter) runUntilIdle() {
	for v.maintainer.runStep() {
	}
}

func newCaller(subject string) *wire.Caller {
	return &wire.Caller{Subject: subject, CertificateSerial: "7c1e55a09b3d4f62a8e0", NotAfterUnixNanos: math.MaxInt64}
}

// queryAudit follows the page tokens as an admin.
func (v *voter) queryAudit(request *pb.QueryAuditRequest) (matches []*pb.AuditMatch, causes string) {
	reader := v.NewReader()
	defer reader.Close()
	var gaps []*pb.AuditGap
	for hasMore := true; hasMore; hasMore = request.PageToken != "" {
		page, err := reader.QueryAudit(newCaller("admin"), request)
		testutil.RequireNoError(v.fixture, err)
		matches, gaps, request.PageToken = append(matches, page.Matches...), audit.AppendGaps(gaps, page.Gaps...), page.NextPageToken
	}
	for _, gap := range gaps {
		causes += gap.Cause.String()
	}
	return matches, causes
}

func (v *voter) expectHistory(subject string, expectedCount int, expectedCauses string) []*pb.AuditMatch {
	v.fixture.Helper()
	matches, causes := v.queryAudit(&pb.QueryAuditRequest{Subject: subject})
	testutil.RequireEqual(
		v.fixture,
		"match count and gaps of "+subject,
		fmt.Sprint(len(matches), causes),
		fmt.Sprint(expectedCount, expectedCauses),
	)
	return matches
}

// expectCompleteExport verifies the chain from the first record to the state's last hash.
func (v *voter) expectCompleteExport() {
	v.fixture.Helper()
	verifier, reader := audit.Verifier{RequiresComplete: true}, v.NewReader()
	defer reader.Close()
	for {
		page, err := reader.ExportAudit(newCaller("admin"), &pb.ExportAuditRequest{StartSequence: verifier.GetReport().LastSequence + 1})
		testutil.RequireNoError(v.fixture, err)
		for _, record := range page.Records {
			testutil.RequireNoError(v.fixture, verifier.AddRecord(record))
		}
		if len(page.Records) == 0 {
			testutil.RequireEqual(
				v.fixture,
				"last hash and first sequence",
				fmt.Sprintf("%x %d", verifier.GetReport().LastHash, 1),
				fmt.Sprintf("%x %d", page.LastHash, page.FirstSequence),
			)
			return
		}
	}
}

func (f *fixture) readRandomBytes(count int) []byte {
	data := make([]byte, count)
	_, _ = f.source.Read(data)
	return data
}

func (f *fixture) newID() string {
	id := f.readRandomBytes(16)
	binary.BigEndian.PutUint64(id, uint64(f.now/1e6)<<16|0x7000|uint64(f.random.IntN(1<<12)))
	id[8] = id[8]>>2 | 0x80
	return uuid.UUID(id).String()
}

// newClockRecord has random signatures and nonces, and microseconds of noise in every time.
func (f *fixture) newClockRecord() *wire.ClockRecord {
	const pollNanos = 100e6
	now := int64(f.now)
	record := &wire.ClockRecord{EarliestUnixNanos: now, LatestUnixNanos: now + 2e6 + f.random.Int64N(1e6)}
	for number, o := range f.observations {
		if now-o.GetEarliestUnixNanos() >= pollNanos {
			signedAt := now - f.random.Int64N(8e6)
			o = &wire.Observation{
				ClusterId: "polaris-0123456789abcdef", Node: fmt.Sprint("a", number), BootId: uint64(number) + 1<<60, Sequence: o.GetSequence() + 1,
				Nonce: f.readRandomBytes(16), Signature: f.readRandomBytes(64),
				EarliestUnixNanos: signedAt, LatestUnixNanos: signedAt + 1e6 + f.random.Int64N(1e5), CounterNanos: signedAt%1e15 + f.random.Int64N(1e4),
			}
			f.observations[number] = o
		}
		age := now - o.EarliestUnixNanos
		record.Evidence = append(
			record.Evidence,
			&wire.Evidence{Observation: o, MinAgeNanos: age + f.random.Int64N(1e3), MaxAgeNanos: age + 1e6 + f.random.Int64N(1e3)},
		)
	}
	return record
}

func (f *fixture) applyEntry(data *wire.LogEntry) (results []*pb.WriteResult) {
	entry := state.Entry{Index: uint64(len(f.log)) + 1, Term: 1, Hash: [32]byte(f.readRandomBytes(32)), Data: data}
	f.log = append(f.log, entry)
	for _, v := range []*voter{f.b, f.a} {
		applied, err := v.machine.Apply([]state.Entry{entry})
		testutil.RequireNoError(f, err)
		results = nil
		for _, result := range applied.Results {
			results = append(results, result.Writes...)
		}
		if !v.isDown {
			v.runUntilIdle()
		}
	}
	return results
}

func (f *fixture) applyWrites(caller string, writes ...*pb.Write) []*pb.WriteResult {
	f.now = f.now.Add(time.Millisecond)
	return f.applyEntry(&wire.LogEntry{Clock: f.newClockRecord(), Proposals: []*wire.Proposal{{Caller: newCaller(caller), Writes: writes}}})
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.now = f.now.Add(duration)
	f.applyWrites("admin")
	f.applyWrites("admin") // The state deletes at the start of an entry.
}

func (f *fixture) newGrant(subject, resource string) *pb.Write {
	return &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{
		OperationId: f.newID(), Subject: subject, Resource: resource, Actions: []string{"*"}, Ttl: durationpb.New(time.Hour), DelegationDepth: 2,
	}}}
}

func (f *fixture) newDelegation(parent *pb.Grant, subject string) *pb.Write {
	return &pb.Write{Operation: &pb.Write_Delegate{Delegate: &pb.DelegateRequest{
		OperationId: f.newID(), ParentGrantId: parent.GrantId, Subject: subject, Resource: parent.Resource,
		Actions: []string{"read"}, DelegationDepth: parent.DelegationDepth - 1,
	}}}
}

func (f *fixture) newRevoke(target *pb.Grant) *pb.Write {
	return &pb.Write{Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{OperationId: f.newID(), GrantId: target.GrantId}}}
}

// sendGrants sends 2,000 grants with 1 KB of random text each: twice the state's window.
func (f *fixture) sendGrants(caller string) {
	for range 100 {
		writes := make([]*pb.Write, 20)
		for position := range writes {
			writes[position] = f.newGrant("bulk", "bulk/data")
			writes[position].GetGrant().Reason = fmt.Sprintf("%x", f.readRandomBytes(500))
		}
		f.applyWrites(caller, writes...)
	}
}
