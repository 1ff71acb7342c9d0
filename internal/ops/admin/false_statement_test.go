package admin

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/ops/replay"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/tables"
)

func TestDisksMustCoverTheAuditExport(t *testing.T) {
	cluster, replica := startFakeCluster(t, func(status *pb.GetStatusResponse) {
		status.DisksUnverified, status.CommitIndex, status.LastLogIndex = true, 9, 10
	})
	for expectedError, record := range map[string]*pb.AuditRecord{
		"":                      {Index: 10, Evidence: []*pb.ClockEvidence{{ClusterId: replica.status.ClusterId}}},
		"lack acknowledged":     {Index: 11},
		`is of cluster "other"`: {Index: 1, Evidence: []*pb.ClockEvidence{{ClusterId: "other"}}},
		"has no record":         nil,
	} {
		var export bytes.Buffer
		if record != nil {
			record.Sequence = 1
			testutil.RequireNoError(t, audit.SealRecord(record))
			testutil.RequireNoError(t, audit.WriteRecord(&export, record))
		}
		requireErrorText(t, cluster.VerifyDisksCoverExport(t.Context(), &export), expectedError)
	}
}

func TestDisksMustCoverTheLogArchive(t *testing.T) {
	cluster, replica := startFakeCluster(t, func(status *pb.GetStatusResponse) { status.DisksUnverified, status.LastLogIndex = true, 1 })
	directory := t.TempDir()
	writer, err := logarchive.OpenWriter(directory)
	testutil.RequireNoError(t, err)
	defer writer.Close()
	requireErrorText(t, cluster.VerifyDisksCoverArchive(t.Context(), directory), "has no log entry")
	signer := logarchive.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	signer.ClusterID = replica.status.ClusterId
	for _, expectedError := range []string{"", "lack acknowledged"} {
		previous := writer.GetLastPosition()
		entry := &raftpb.Entry{Index: new(previous.Index + 1)}
		span := logarchive.Span{Previous: previous, Last: previous.ChainEntry(entry), Entries: []*raftpb.Entry{entry}}
		testutil.RequireNoError(t, writer.AppendSegment(span, signer.EncodeSegment(span, &tables.Summary{})))
		requireErrorText(t, cluster.VerifyDisksCoverArchive(t.Context(), directory), expectedError)
	}
}

func TestOnlyACompleteReplayOfThisDataLossPermitsAcceptGrants(t *testing.T) {
	const refusal = "no complete replay"
	startAfterLoss := func(historyID uint64) *Cluster {
		cluster, _ := startFakeCluster(t, func(status *pb.GetStatusResponse) {
			status.ClusterId, status.HistoryId, status.GrantsSuspended = "restored", historyID, true
		})
		return cluster
	}
	ctx, cluster, certFile := t.Context(), startAfterLoss(1), filepath.Join(t.TempDir(), "recovery.crt")
	testutil.RequireNoError(t, os.WriteFile(certFile, []byte("first certificate"), 0o600))
	requireErrorText(t, cluster.VerifyReplay(ctx, certFile), refusal)
	testutil.RequireNoError(t, cluster.RunReplay(ctx, certFile, func() error { return nil }))
	testutil.RequireNoError(t, cluster.VerifyReplay(ctx, certFile))
	requireErrorText(t, startAfterLoss(2).VerifyReplay(ctx, certFile), refusal)
	replayLaterExport := func() error { return replay.ErrOtherExportNeeded }
	requireErrorText(t, cluster.RunReplay(ctx, certFile, replayLaterExport), "were repeated")
	testutil.RequireNoError(t, cluster.VerifyReplay(ctx, certFile))
	requireErrorText(t, cluster.RunReplay(ctx, certFile, func() error { return errors.New("refused removal") }), "refused removal")
	requireErrorText(t, cluster.VerifyReplay(ctx, certFile), refusal)
	requireErrorText(t, cluster.RunReplay(ctx, certFile, replayLaterExport), "were repeated")
	requireErrorText(t, cluster.VerifyReplay(ctx, certFile), refusal)

	// A release before format 4 reports no history ID.
	earlierRelease := startAfterLoss(0)
	testutil.RequireNoError(t, earlierRelease.RunReplay(ctx, certFile, func() error { return nil }))
	testutil.RequireNoError(t, cluster.VerifyReplay(ctx, certFile))
	testutil.RequireNoError(t, os.WriteFile(certFile, []byte("second certificate"), 0o600))
	requireErrorText(t, earlierRelease.VerifyReplay(ctx, certFile), refusal)

	// A retry of accept-grants finds no suspension.
	serving, _ := startFakeCluster(t, keepStatus)
	testutil.RequireNoError(t, serving.VerifyReplay(ctx, certFile))
}

func TestOnlyAWaitingVoterOfTheExportsHistoryCoversIt(t *testing.T) {
	newStatus := func(name string, lastIndex uint64, floor model.Time, reachesPeer bool) StatusReport {
		status := &pb.GetStatusResponse{Node: name, DisksUnverified: name == "a1", LastLogIndex: lastIndex, LastLogFloor: floor.ToProto()}
		for _, peer := range []string{"a1", "b1"} {
			status.Nodes = append(status.Nodes, &pb.NodeStatus{Node: &pb.Node{Name: peer, Voter: true}, Reachable: reachesPeer || peer == name})
		}
		return StatusReport{Status: status}
	}
	last := &pb.AuditRecord{Index: 10, TimeFloor: model.Time(100).ToProto()}
	for name, test := range map[string]struct {
		reports       []StatusReport
		expectedError string
	}{
		"connected voter":   {[]StatusReport{newStatus("a1", 9, 90, true), newStatus("b1", 10, 100, true)}, ""},
		"cut-off voter":     {[]StatusReport{newStatus("a1", 9, 90, false), newStatus("b1", 10, 100, false)}, "lack acknowledged"},
		"abandoned history": {[]StatusReport{newStatus("a1", 20, 90, true)}, "lack acknowledged"},
		"no voter waits":    {[]StatusReport{newStatus("b1", 10, 100, true)}, "no node waits"},
	} {
		t.Run(name, func(t *testing.T) { requireErrorText(t, compareLogEnds(test.reports, last), test.expectedError) })
	}
}
