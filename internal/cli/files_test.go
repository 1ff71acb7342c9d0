package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/audit"
)

// fakeNode is a replica that is not ready, and has the audit records from firstSequence on.
type fakeNode struct {
	*fakeAPI
	archiveError string
	pb.UnimplementedAuditServiceServer
	pb.UnimplementedElevationServiceServer
	records       []*pb.AuditRecord
	firstSequence uint64
	peerAddress   string
}

func (n *fakeNode) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	return &pb.GetStatusResponse{
		TimeFloor:    timestamppb.New(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)),
		Nodes:        []*pb.NodeStatus{{Node: &pb.Node{GrpcAddress: n.peerAddress}}},
		AuditArchive: &pb.AuditArchiveStatus{Error: n.archiveError},
	}, nil
}

func (*fakeNode) WhoAmI(context.Context, *pb.WhoAmIRequest) (*pb.WhoAmIResponse, error) {
	return &pb.WhoAmIResponse{TimeFloor: timestamppb.New(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))}, nil
}

func (*fakeNode) RevokeSubject(context.Context, *pb.RevokeSubjectRequest) (*pb.WriteResult, error) {
	return &pb.WriteResult{Removal: &pb.Removal{Description: "matched nothing"}}, nil
}

func (n *fakeNode) ExportAudit(_ context.Context, request *pb.ExportAuditRequest) (*pb.ExportAuditResponse, error) {
	switch {
	case n.records == nil:
		return nil, apierror.New(apierror.Recovering, "the node was replaced")
	case request.StartSequence < n.firstSequence && !request.AllowGaps:
		return nil, apierror.New(apierror.CursorExpired, "the records were dropped")
	}
	page := &pb.ExportAuditResponse{
		Records: n.records[min(max(request.StartSequence, n.firstSequence)-1, uint64(len(n.records))):], FirstSequence: n.firstSequence,
		LastSequence: uint64(len(n.records)), LastHash: n.records[len(n.records)-1].Hash,
	}
	if n.firstSequence > 1 {
		page.Gap = &pb.AuditGap{Cause: pb.AuditGap_OVER_BUDGET}
	}
	return page, nil
}

// startServer returns the node's address.
func (n *fakeNode) startServer(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	server := grpc.NewServer(n.transport)
	pb.RegisterPermissionServiceServer(server, n)
	pb.RegisterAdminServiceServer(server, n)
	pb.RegisterAuditServiceServer(server, n)
	pb.RegisterElevationServiceServer(server, n)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// setAddresses replaces the nodes of the directory. The site of each is its index.
func (a *fakeAPI) setAddresses(t *testing.T, addresses ...string) {
	var description config.Description
	path := filepath.Join(a.directory, config.DescriptionFileName)
	testutil.RequireNoError(t, config.ReadJSON(path, &description))
	description.Nodes = nil
	for index, address := range addresses {
		site := strconv.Itoa(index)
		description.Nodes = append(description.Nodes, config.NodeEndpoints{Name: "n" + site, Site: site, GRPCAddress: address})
	}
	testutil.RequireNoError(t, config.WriteJSON(path, description))
}

func newAuditChain(t *testing.T) (records []*pb.AuditRecord) {
	var previousHash []byte
	for index := range uint64(2) {
		record := &pb.AuditRecord{Sequence: index + 1, PreviousHash: previousHash}
		testutil.RequireNoError(t, audit.SealRecord(record))
		records, previousHash = append(records, record), record.Hash
	}
	return records
}

func TestExportAsksAnotherVoterForDroppedRecords(t *testing.T) {
	api, records := startFakeAPI(t), newAuditChain(t)
	incomplete := (&fakeNode{fakeAPI: api, records: records, firstSequence: 2}).startServer(t)
	arguments := []string{"audit", "export", "--start-sequence", "1", "--site", "0"}
	api.setAddresses(t, incomplete)
	requireCommand(t, "", arguments, 2, "CURSOR_EXPIRED")
	api.setAddresses(t, incomplete, (&fakeNode{fakeAPI: api, records: records, firstSequence: 1}).startServer(t))
	requireCommand(t, "", arguments, 0, `{"sequence":"1"`)
}

func TestFollowingExportDiscoversNodes(t *testing.T) {
	api, records := startFakeAPI(t), newAuditChain(t)
	records[1].Index++ // The modified record ends the command.
	moved := (&fakeNode{fakeAPI: api, records: records, firstSequence: 1}).startServer(t)
	api.setAddresses(t, (&fakeNode{fakeAPI: api, peerAddress: moved}).startServer(t))
	outputs := make(chan string, 1)
	go func() {
		outputs <- requireCommand(t, "", []string{"audit", "export", "--follow"}, 2, "record 2 was modified")
	}()
	select {
	case <-outputs:
	case <-time.After(time.Minute):
		t.Fatal("the export has not reached the node that is not in the directory")
	}
}

func TestCutExportIsNotVerifiedByDefault(t *testing.T) {
	var export strings.Builder
	records := newAuditChain(t)
	testutil.RequireNoError(t, audit.WriteRecord(&export, records[0]))
	arguments := []string{"audit", "verify", "-", "--chain-only"}
	requireCommand(t, export.String(), arguments, 2, "may be cut off")
	requireCommand(t, export.String(), append(arguments, "--last-hash", hex.EncodeToString(records[1].Hash)), 1)
	requireCommand(t, export.String(), append(arguments, "--last-hash", hex.EncodeToString(records[0].Hash)), 0)
}

func TestCompleteExportNeedsItsStart(t *testing.T) {
	var export strings.Builder
	records := newAuditChain(t)
	testutil.RequireNoError(t, audit.WriteRecord(&export, records[1]))
	arguments := []string{"audit", "verify", "-", "--chain-only", "--complete", "--any-end"}
	requireCommand(t, export.String(), arguments, 1, "starts with record 2")
	requireCommand(t, export.String(), append(arguments, "--previous-hash", hex.EncodeToString(records[1].Hash)), 1)
	requireCommand(t, export.String(), append(arguments, "--previous-hash", hex.EncodeToString(records[0].Hash)), 0)
}

func TestImportIgnoresTheFloorOfAReplicaThatIsNotReady(t *testing.T) {
	api := startFakeAPI(t)
	api.setAddresses(t, (&fakeNode{fakeAPI: api}).startServer(t))
	const rows = "subject,resource,actions,expires_at\nalice,docs,read,2050-01-01T00:00:00Z\n"
	requireCommand(t, rows, []string{"import", "-", "--json"}, 0, `"created_count":1`)
}

func TestFileVariantsAreReadOrRefusedWithTheirCause(t *testing.T) {
	encodeUTF16 := func(text string) string { return "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00" }
	const write = `{"grant": {"subject": "alice"}}`
	path := filepath.Join(startFakeAPI(t).directory, config.DescriptionFileName)
	requireCommand(t, encodeUTF16(write), []string{"batch"}, 0)
	requireCommand(t, "[\n"+write+"]", []string{"batch"}, 2, "JSON array")
	requireCommand(t, "subject,member_group,expires_at\n", []string{"import", "-", "--dry-run"}, 2, `no column "group"`)

	description, err := os.ReadFile(path)
	testutil.RequireNoError(t, errors.Join(err, os.WriteFile(path, []byte(encodeUTF16(string(description))), 0o600)))
	requireCommand(t, write, []string{"batch"}, 0)
	testutil.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	requireCommand(t, write, []string{"batch"}, 2, "is empty")
}
