package admin

import (
	"os"
	"path/filepath"
	"testing"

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
