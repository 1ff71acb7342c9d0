//go:build integration

package faults

import (
	"encoding/hex"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/test/harness"
)

func (s *scenario) readMetric(node, series string) float64 {
	s.t.Helper()
	_, body, err := harness.NewJSONClient(s.t, s.cluster, node, s.cluster.Admin).Send(s.t.Context(), http.MethodGet, "/metrics", "")
	harness.RequireNoError(s.t, err)
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (\S+)$`).FindSubmatch(body)
	if match == nil {
		s.t.Fatalf("the metrics of %s lack %s", node, series)
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	harness.RequireNoError(s.t, err)
	return value
}

func (s *scenario) newNodeSDK(node string, credentials devcluster.Credentials) *client.Client {
	sdk, err := s.cluster.NewNodeClient(node, credentials)
	harness.RequireNoError(s.t, err)
	s.t.Cleanup(func() { _ = sdk.Close() })
	return sdk
}

// addAuthority makes node trust a new authority, and returns that and the files of a certificate that it has issued to subject.
func (s *scenario) addAuthority(node, subject string) (*pki.Authority, devcluster.Credentials) {
	directory := s.t.TempDir()
	files := devcluster.Credentials{CertFile: filepath.Join(directory, "caller.crt"), KeyFile: filepath.Join(directory, "caller.key")}
	authority, err := pki.NewAuthority(subject)
	harness.RequireNoError(s.t, err)
	pair, err := authority.IssueClient(subject, time.Hour)
	harness.RequireNoError(s.t, err)
	harness.RequireNoError(s.t, pair.Write(files.CertFile, files.KeyFile))
	path := filepath.Join(deployment.Deployment(s.cluster.Directory).GetNodeDirectory(node), "ca.crt")
	added := pki.EncodeAuthorities(pki.TrustedAuthority{Certificate: authority.Certificate, Subjects: pki.Patterns{subject}})
	harness.RequireNoError(s.t, os.WriteFile(path, append([]byte(testutil.ReadFile(s.t, path)), added...), 0o600))
	return authority, files
}

// The check process keeps a caller's rights between checks, and must drop them before the write that ends them is acknowledged.
func TestCheckProcessRefusesACallerOnceItsAccessHasEnded(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		writer := s.sdksByNode["a1"]
		for _, cause := range []string{"role", "suspension", "certificate", "authority"} {
			subject := "service:" + cause
			authority, files := s.addAuthority("c1", subject)
			certificates, err := pki.LoadCertificates(files.CertFile)
			harness.RequireNoError(t, err)
			_, err = writer.AddRole(harness.NewContext(t), &pb.RoleRequest{Subject: subject, Role: "checker"})
			harness.RequireNoError(t, err)
			sdk := s.connectToCheckProcess("c1", files, s.live, pb.Reason_ALLOWED)
			s.waitForStatus("c1", "an authority whose last caller is "+subject, func(status *pb.GetStatusResponse) bool {
				return slices.ContainsFunc(status.GetAuthorities(), func(a *pb.AuthorityStatus) bool { return a.GetLastCaller() == subject })
			})

			ctx := harness.NewContext(t)
			switch cause {
			case "role":
				_, err = writer.RemoveRole(ctx, &pb.RoleRequest{Subject: subject, Role: "checker"})
			case "suspension":
				_, err = writer.SuspendSubject(ctx, &pb.SuspensionRequest{Subject: subject})
			case "certificate":
				_, err = writer.RevokeCertificate(ctx, &pb.RevokeCertificateRequest{SerialNumber: certificates[0].SerialNumber.Text(16)})
			case "authority":
				fingerprint := hex.EncodeToString(pki.GetKeyFingerprint(authority.Certificate))
				_, err = writer.RetireAuthority(ctx, &pb.RetireAuthorityRequest{KeyFingerprint: fingerprint})
			}
			harness.RequireNoError(t, err)
			refusalCount := 0
			testutil.WaitUntil(t, harness.Timeout, subject+" is refused three times", func() bool {
				decision, err := sdk.Check(ctx, client.Query{Subject: s.live.GetSubject(), Action: action, Resource: resource})
				if err == nil {
					t.Fatalf("%s got the decision %+v, expected a refusal", subject, decision)
				}
				if reason := apierror.From(err).Reason; reason == apierror.PermissionDenied || reason == apierror.Unauthenticated {
					refusalCount++
				}
				return refusalCount == 3
			})
		}
	})
}

func TestEachCheckOfACheckProcessIsCountedAndLoggedOnce(t *testing.T) {
	// No check of the load has this reason.
	const series, checksPerProcess = `grantd_checks_total{reason="NOT_YET_VALID"}`, 20
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		logPath := filepath.Join(s.cluster.Directory, "decisions.jsonl")
		s.rebootWithConfig("c1", func(settings *config.Config) { settings.DecisionLogFile = logPath })
		write := newGrant(newSubject(), time.Hour)
		write.GetGrant().NotBefore = timestamppb.New(time.Now().Add(maxLoadDuration))
		subject := s.requireWrite("c1", write).GetGrant().GetSubject()
		answeredCount := 0
		sendChecks := func() {
			s.requireReasonFromCheckProcess(s.live, pb.Reason_ALLOWED, "c1")
			// The check process forwards every second check.
			for end := answeredCount + checksPerProcess; answeredCount < end; answeredCount++ {
				testutil.WaitUntil(t, harness.Timeout, "the check is answered", func() bool {
					return s.sendCheck(t.Context(), "c1", checkProcessPaths[answeredCount%2], subject).Failure == ""
				})
			}
			testutil.WaitUntil(t, harness.Timeout, "the checks are counted", func() bool { return int(s.readMetric("c1", series)) >= answeredCount })
			testutil.RequireEqual(t, series, int(s.readMetric("c1", series)), answeredCount)
		}
		countLines := func() int { return strings.Count(testutil.ReadFile(t, logPath), subject) }

		sendChecks()
		testutil.WaitUntil(t, harness.Timeout, "the checks are logged", func() bool { return countLines() >= answeredCount })
		s.inject("kill-checks c1")
		sendChecks()
		s.inject("stop c1")
		testutil.RequireEqual(t, "logged checks after a graceful stop", countLines(), answeredCount)
		s.inject("start c1")
	})
}
