package admin

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/audit"
)

func TestDisksMustCoverTheAuditExport(t *testing.T) {
	cluster, replica := startFakeCluster(t, func(status *pb.GetStatusResponse) { status.CommitIndex, status.LastLogIndex = 9, 10 })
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
	requireErrorText(t, cluster.RunReplay(ctx, certFile, func() error { return errors.New("refused removal") }), "refused removal")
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
