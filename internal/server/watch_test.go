package server

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server/decisionlog"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// machineBackend reads from a real state machine, whose writes are released at once. "admin" is its admin.
type machineBackend struct {
	NoopBackend
	t       *testing.T
	machine *state.Machine
	// now belongs to the test's goroutine.
	now model.Time
	// watcherReadCount counts the reads that are not those of the feed.
	watcherReadCount atomic.Int32
	readFailure      atomic.Pointer[apierror.Error]
}

func startWatchFixture(t *testing.T) (*fixture, *machineBackend) {
	store := requireValue(memorykv.NewVolume().Open("state", kv.ProfileState))
	backend := &machineBackend{t: t, machine: requireValue(state.Open(store, state.Options{})), now: model.NewTime(time.Now())}
	requireValue(backend.machine.Apply([]state.Entry{{Index: 1, Data: &wire.LogEntry{ColdStart: &wire.ColdStart{Admins: []string{"admin"}}}}}))
	backend.applyWrites()
	return newFixture(t).startServer(backend), backend
}

func (b *machineBackend) GetSummary() *tables.Summary { return b.machine.GetSummary() }

func (b *machineBackend) Read(_ context.Context, caller *wire.Caller, query func(*queries.Reader, model.Interval) error) error {
	if !strings.HasPrefix(caller.GetSubject(), "\x00") {
		b.watcherReadCount.Add(1)
	}
	reader := requireValue(b.machine.NewReader())
	defer reader.Close()
	summary := reader.GetSummary()
	if failure := b.readFailure.Load(); failure != nil {
		return failure
	} else if failure := summary.Access.AuthenticateByFloor(caller, summary.Floor); failure != nil {
		return failure
	}
	return query(reader, model.Interval{Earliest: summary.Floor, Latest: summary.Floor})
}

func (b *machineBackend) applyWrites(writes ...*pb.Write) {
	entry := &wire.LogEntry{
		Clock: &wire.ClockRecord{
			EarliestUnixNanos: int64(b.now),
			LatestUnixNanos:   int64(b.now),
			Evidence:          []*wire.Evidence{{Observation: &wire.Observation{}}},
		},
		Proposals: []*wire.Proposal{{Caller: &wire.Caller{Subject: "admin", NotAfterUnixNanos: math.MaxInt64}, Writes: writes}},
	}
	for _, result := range requireValue(b.machine.Apply([]state.Entry{{Index: b.GetSummary().Index + 1, Data: entry}})).Results[0].Writes {
		if result.Error != nil {
			b.t.Fatal(result.Error)
		}
	}
}

func newOperationID() string { return requireValue(uuid.NewV7()).String() }

func newSubjectRevocation(subject string) *pb.Write {
	return &pb.Write{
		Operation: &pb.Write_RevokeSubject{RevokeSubject: &pb.RevokeSubjectRequest{OperationId: newOperationID(), Subject: subject}},
	}
}

// startWatch returns after the first response.
func startWatch(t *testing.T, c *testClient) pb.AuditService_WatchClient {
	stream := requireValue(pb.NewAuditServiceClient(c.connection).Watch(t.Context(), &pb.WatchRequest{}))
	requireValue(stream.Recv())
	return stream
}

func receiveSubjects(stream pb.AuditService_WatchClient, count int) (subjects []string) {
	for len(subjects) < count {
		for _, event := range requireValue(stream.Recv()).GetEvents() {
			subjects = append(subjects, event.GetChange().GetSubject())
		}
	}
	return subjects
}

func TestBlockedWatcherDelaysNobodyAndMissesNothing(t *testing.T) {
	const roundCount, writeCount = 24, 200 // More rounds than the feed keeps pages.
	f, backend := startWatchFixture(t)
	// The first stream is not read, so flow control blocks its sender after a few rounds.
	blocked, prompt := startWatch(t, f.newClient("admin")), startWatch(t, f.newClient("admin"))
	var expected []string
	for range roundCount {
		var writes []*pb.Write
		for range writeCount {
			expected = append(expected, fmt.Sprintf("%0500d", len(expected)))
			writes = append(writes, newSubjectRevocation(expected[len(expected)-1]))
		}
		backend.applyWrites(writes...)
		receiveSubjects(prompt, writeCount)
	}
	if actual := receiveSubjects(blocked, len(expected)); strings.Join(actual, " ") != strings.Join(expected, " ") {
		t.Errorf("the blocked watcher received %d events, which differ from the %d changes", len(actual), len(expected))
	}
}

func TestCurrentWatchersShareTheReadsOfTheFeed(t *testing.T) {
	f, backend := startWatchFixture(t)
	connection := f.newClient("admin")
	var streams []pb.AuditService_WatchClient
	for range 100 {
		streams = append(streams, startWatch(t, connection))
	}
	runRound := func() {
		backend.now++
		backend.applyWrites(newSubjectRevocation("alice"))
		var receivers sync.WaitGroup
		for _, stream := range streams {
			receivers.Go(func() { receiveSubjects(stream, 1) })
		}
		receivers.Wait()
	}
	runRound()
	readCount := backend.watcherReadCount.Load()
	for range 3 {
		runRound()
	}
	if actual := backend.watcherReadCount.Load(); actual != readCount {
		t.Errorf("watchers read the state %d times after they had caught up", actual-readCount)
	}
}

func TestWatchEndsWithoutFurtherEvents(t *testing.T) {
	newRole := func() *pb.RoleRequest {
		return &pb.RoleRequest{OperationId: newOperationID(), Subject: "gateway", Role: "checker"}
	}
	for name, test := range map[string]struct {
		end      func(*machineBackend, *pb.WhoAmIResponse)
		expected string
	}{
		"expired credential": {func(b *machineBackend, identity *pb.WhoAmIResponse) {
			b.now = model.TimeFromProto(identity.CredentialExpiresAt)
			b.applyWrites()
		}, apierror.Unauthenticated},
		"revoked certificate": {func(b *machineBackend, identity *pb.WhoAmIResponse) {
			request := &pb.RevokeCertificateRequest{OperationId: newOperationID(), SerialNumber: identity.CertificateSerial}
			b.applyWrites(&pb.Write{Operation: &pb.Write_RevokeCertificate{RevokeCertificate: request}}, newSubjectRevocation("hidden"))
		}, apierror.Unauthenticated},
		"removed role": {func(b *machineBackend, _ *pb.WhoAmIResponse) {
			b.applyWrites(&pb.Write{Operation: &pb.Write_RemoveRole{RemoveRole: newRole()}}, newSubjectRevocation("hidden"))
		}, apierror.PermissionDenied},
		"lost quorum": {func(b *machineBackend, _ *pb.WhoAmIResponse) { b.readFailure.Store(errNoQuorum) }, apierror.NoQuorum},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, backend := startWatchFixture(t)
			backend.applyWrites(&pb.Write{Operation: &pb.Write_AddRole{AddRole: newRole()}})
			// The credential expires before the cursor does, so only one reason applies.
			gateway := f.newClientWithChain(requireValue(f.authority.IssueClient("gateway", 30*time.Minute)))
			stream := startWatch(t, gateway)
			test.end(backend, requireValue(pb.NewElevationServiceClient(gateway.connection).WhoAmI(t.Context(), &pb.WhoAmIRequest{})))
			response, err := stream.Recv()
			for err == nil && len(response.GetEvents()) == 0 {
				response, err = stream.Recv()
			}
			requireReason(t, err, test.expected)
		})
	}
}

func TestDecisionLogReceivesChecks(t *testing.T) {
	path := filepath.Join(t.TempDir(), "decisions.jsonl")
	decisions := requireValue(decisionlog.Open(path, slog.New(slog.DiscardHandler)))
	connection := startFixture(t, func(s *Server) {
		s.API.Checks.DecisionLog = decisions
		s.API.Checks.RecordChecks(
			&protocol.CheckBatch{IsReportOnly: true, Checks: []protocol.Check{{Decision: model.Decision{Reason: pb.Reason_ALLOWED}}}},
		)
	}).newClient("gateway")
	requireValue(connection.Check(t.Context(), newCheckRequest("allowed/a")))
	stream := requireValue(connection.CheckStream(t.Context()))
	if err := stream.Send(&pb.CheckStreamRequest{FirstId: 1, Checks: []*pb.CheckRequest{newCheckRequest("failing/b")}}); err != nil {
		t.Fatal(err)
	}
	requireValue(stream.Recv())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	decisions.Run(ctx)
	for _, expected := range []string{
		`"caller":"gateway","subject":"user:a","action":"read","resource":"allowed/a","reason":"ALLOWED"`,
		`"failing/b","reason":"NO_QUORUM"`,
		`"reason":"REPORT_ONLY_ALLOWED"`,
	} {
		if content := string(requireValue(os.ReadFile(path))); !strings.Contains(content, expected) {
			t.Errorf("the log is %s, expected it to contain %s", content, expected)
		}
	}
}

func TestJSONWatchAcceptsLongAndChunkedBodies(t *testing.T) {
	f, _ := startWatchFixture(t)
	c := f.newClient("admin")
	for name, body := range map[string]io.Reader{
		"chunked": io.MultiReader(strings.NewReader("{}")),
		"long":    strings.NewReader("{" + strings.Repeat(" ", 100<<10) + "}"),
	} {
		response, err := c.httpClient.Do(requireValue(http.NewRequestWithContext(t.Context(), http.MethodPost, c.httpURL+"/v1/watch", body)))
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
		if response.StatusCode != http.StatusOK {
			t.Errorf("the %s body got status %d, expected 200", name, response.StatusCode)
		}
	}
}
