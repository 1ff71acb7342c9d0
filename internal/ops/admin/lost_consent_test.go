package admin

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestRecoveryCertificateRemainsOnlyIfTheConsentTookEffect(t *testing.T) {
	for expectedError, editStatus := range map[string]func(*pb.GetStatusResponse){
		"":                 func(status *pb.GetStatusResponse) { status.RaftId = "1" },
		"lost the consent": func(status *pb.GetStatusResponse) { status.RecoverySubject = "recovery:second" },
	} {
		cluster, replica := startFakeCluster(t, editStatus)
		replica.staleStatus.Store(&pb.GetStatusResponse{RecoverySubject: "recovery:first"})
		pathPrefix := filepath.Join(t.TempDir(), "recovery")
		requireErrorText(t, cluster.AcceptDataLossWithNewCertificate(t.Context(), pathPrefix), expectedError)
		_, err := os.Stat(pathPrefix + ".key")
		testutil.RequireEqual(t, "the key exists", err == nil, expectedError == "")
	}
}

func TestAcceptDataLossIsRepeatedAfterAnUnknownOutcome(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for name, test := range map[string]struct {
		earlierSubject, awaitedSubject, expectedError string
		isQuarantined                                 bool
		expectedKeyCount                              int
	}{
		"the consent did not arrive":     {"recovery:first", "recovery:first", "", false, 1},
		"it took effect":                 {"recovery:first", "", "", true, 1},
		"the node has restarted":         {"recovery:first", "recovery:second", "", false, 2},
		"no loss exists":                 {"recovery:first", "", "no node reports", false, 1},
		"the files are another caller's": {"user:alice", "recovery:first", "exists", false, 1},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, replica := startFakeCluster(
				t,
				func(status *pb.GetStatusResponse) { status.RaftId, status.Quarantined = "1", test.isQuarantined },
			)
			if test.awaitedSubject != "" {
				replica.staleStatus.Store(&pb.GetStatusResponse{RecoverySubject: test.awaitedSubject})
			}
			pathPrefix := filepath.Join(t.TempDir(), "recovery")
			earlier, err := cluster.Files.IssueCredentials(test.earlierSubject, time.Hour, pathPrefix)
			testutil.RequireNoError(t, err)
			earlierKey := testutil.ReadFile(t, earlier.KeyFile)
			requireErrorText(t, cluster.AcceptDataLossWithNewCertificate(t.Context(), pathPrefix), test.expectedError)
			keyPaths, err := filepath.Glob(pathPrefix + "*.key")
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "key count", len(keyPaths), test.expectedKeyCount)
			testutil.RequireEqual(t, "the key is unchanged", testutil.ReadFile(t, earlier.KeyFile) == earlierKey, len(keyPaths) == 1)
		})
	}
}

func TestWaitForTheColdStartFailsWithoutOne(t *testing.T) {
	cluster, _ := startFakeCluster(t, keepStatus)
	credentials, err := cluster.Files.IssueCredentials("recovery:first", time.Hour, filepath.Join(t.TempDir(), "recovery"))
	testutil.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	requireErrorText(t, cluster.finishAcceptance(ctx, credentials, StatusReport{Target: cluster.Targets[0]}), "repeat the command")
	_, err = os.Stat(credentials.KeyFile)
	testutil.RequireNoError(t, err)
}

func TestConfirmDisksNamesTheRecoveryCertificateInAQuarantine(t *testing.T) {
	cluster, replica := startFakeCluster(t, keepStatus)
	replica.refusesStatus.Store(true)
	requireErrorText(t, cluster.ConfirmDisks(t.Context()), "--cert-file")
}

func TestAcceptDataLossOmitsTheFieldsThatAnEarlierVersionRefuses(t *testing.T) {
	cluster, replica := startFakeCluster(t, keepStatus)
	replica.refusesAcceptanceFields.Store(true)
	replica.staleStatus.Store(&pb.GetStatusResponse{RecoverySubject: "recovery:first"})
	testutil.RequireNoError(t, cluster.AcceptDataLoss(t.Context()))
	testutil.RequireEqual(t, "the replica still waits", replica.staleStatus.Load() != nil, false)
}
