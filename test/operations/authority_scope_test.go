//go:build integration

package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/test/harness"
)

func TestRestoredCAFileWidensNoScope(t *testing.T) {
	harness.RunInParallel(t)
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	partner, err := pki.NewAuthority("partner")
	harness.RequireNoError(t, err)
	pair, err := partner.IssueClient("user:admin", time.Hour)
	harness.RequireNoError(t, err)
	credentials := devcluster.Credentials{CertFile: filepath.Join(directory, "a.crt"), KeyFile: filepath.Join(directory, "a.key")}
	harness.RequireNoError(t, pair.Write(credentials.CertFile, credentials.KeyFile))
	installScope := func(pattern string, names ...string) {
		lines := pki.EncodeAuthorities(pki.TrustedAuthority{Certificate: partner.Certificate, Subjects: pki.Patterns{pattern}})
		for _, name := range names {
			path := filepath.Join(deployment.Deployment(cluster.Directory).GetNodeDirectory(name), "ca.crt")
			harness.RequireNoError(t, os.WriteFile(path, []byte(testutil.ReadFile(t, cluster.CAFile)+string(lines)), 0o600))
		}
	}
	check := harness.NewCheckRequest(t)
	installScope("user:*", devcluster.Voters...)
	harness.WaitUntil(t, func() error {
		if failure := harness.NewCaller(t, harness.JSON, cluster, "c1", credentials).Try(check, &pb.CheckResponse{}); failure != nil {
			return failure
		}
		return nil
	})
	harness.RequireNoError(t, cluster.BackupDisk(t.Context(), "c1"))
	installScope("partner:*", devcluster.Voters...)
	harness.WaitUntil(t, func() error {
		events := fmt.Sprint(harness.RunCommand(t, "audit", "list", "--json", "--directory", cluster.Directory))
		if count := strings.Count(events, `"partner:*"`); count < len(devcluster.Voters) {
			return fmt.Errorf("%d voters have recorded the scope: %s", count, events)
		}
		return nil
	})

	harness.RequireNoError(t, cluster.Kill(t.Context(), "c1"))
	installScope("user:*", "c1")
	harness.RequireNoError(t, cluster.RestoreDisk(t.Context(), "c1"))
	for _, kind := range []harness.Interface{harness.JSON, harness.SDK} {
		caller := harness.NewCaller(t, kind, cluster, "c1", credentials)
		harness.WaitUntil(t, func() error {
			checkFailure, writeFailure := caller.Try(check, &pb.CheckResponse{}), caller.Try(harness.NewGrantRequest(check), &pb.WriteResult{})
			if checkFailure == nil || writeFailure == nil {
				t.Fatalf("%s: the check got %v and the grant %v, expected two refusals", kind, checkFailure, writeFailure)
			}
			if !strings.Contains(checkFailure.Message, "ca_file") || !strings.Contains(writeFailure.Message, "ca_file") {
				return fmt.Errorf("%s: the check got %w and the grant %w", kind, checkFailure, writeFailure)
			}
			return nil
		})
	}

	// Revocations need no clock, so neither does a wider scope.
	for _, name := range []string{"a1", "a2", "b1"} {
		harness.RequireNoError(t, cluster.KillWitness(t.Context(), name))
	}
	for _, name := range devcluster.Voters {
		harness.WaitUntil(t, func() error {
			if status, err := cluster.GetStatus(t.Context(), name); err != nil || status.Ready {
				return fmt.Errorf("%s does not report the clock outage", name)
			}
			return nil
		})
	}
	installScope("user:*", devcluster.Voters...)
	harness.NewCaller(t, harness.JSON, cluster, "c1", credentials).RequireWrite(&pb.RevokeSubjectRequest{Subject: check.Subject})
}
