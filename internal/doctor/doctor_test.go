package doctor

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/recovery"
)

func newHealthyInput() Input {
	input, names := Input{Now: time.Unix(1_800_000_000, 0)}, []string{"a1", "a2", "b1", "b2", "c1"}
	for _, name := range names {
		status := &pb.GetStatusResponse{Node: name, Ready: true, Phase: recovery.PhaseServing, DiskSizeBytes: 100, DiskAvailableBytes: 15}
		status.AuditArchive = &pb.AuditArchiveStatus{SizeBytes: 100, BudgetBytes: 100}
		for _, peer := range names {
			status.Nodes = append(status.Nodes, &pb.NodeStatus{Node: &pb.Node{Name: peer, Voter: true}, Reachable: true})
		}
		input.Observations = append(input.Observations, Observation{Node: name, Status: status})
	}
	return input
}

// The faults that a dev cluster can inject are tested on one, in test/operations.
func TestDiagnoseWhatADevClusterCannotInject(t *testing.T) {
	failWith := func(reason string) func(*Input, *pb.GetStatusResponse) {
		return func(input *Input, _ *pb.GetStatusResponse) {
			input.Observations[0] = Observation{Node: "a1", Err: apierror.New(reason, "message")}
		}
	}
	for expected, change := range map[string]func(*Input, *pb.GetStatusResponse){
		"":                           func(*Input, *pb.GetStatusResponse) {},
		"warning api_unreachable a1": failWith(apierror.Unreachable),
		"warning call_refused a1":    failWith(apierror.Unauthenticated),
		"critical quarantined a1":    failWith(apierror.Recovering),
		"warning disk_low a1":        func(_ *Input, a1 *pb.GetStatusResponse) { a1.DiskAvailableBytes = 14 },
		"warning not_ready a1":       func(_ *Input, a1 *pb.GetStatusResponse) { a1.Ready = false },
		"warning recovering a1":      func(_ *Input, a1 *pb.GetStatusResponse) { a1.Ready, a1.Phase = false, recovery.PhaseRejoining },
		"warning disk_low a1; warning disk_low a1": func(_ *Input, a1 *pb.GetStatusResponse) {
			a1.Ready, a1.Phase, a1.OperatorAction = false, recovery.PhaseColdStart, recovery.FreeSpaceAction
			a1.Resources = &pb.ResourceStatus{StateSizeBytes: a1.DiskAvailableBytes + 1}
		},
		"critical replicas_diverged a1": func(_ *Input, a1 *pb.GetStatusResponse) { a1.Nodes[1].OutcomeMismatchIndex = 7 },
		"critical replicas_diverged a1,a2; critical replicas_diverged b1,b2": func(input *Input, _ *pb.GetStatusResponse) {
			for index, observation := range input.Observations[:4] {
				observation.Status.Ready, observation.Status.Phase = false, recovery.PhaseRecovering
				for _, peer := range observation.Status.Nodes[2-index/2*2:][:2] {
					peer.OutcomeMismatchIndex = 7
				}
			}
		},
		"critical diverged_store_retained a1": func(_ *Input, a1 *pb.GetStatusResponse) { a1.RetainedStores = []string{"log-00000001"} },
		"warning recovery_not_permitted a1": func(_ *Input, a1 *pb.GetStatusResponse) {
			a1.Authorities = []*pb.AuthorityStatus{{KeyFingerprint: "own", Subjects: []string{"user:*", "grantd:stage-node"}}}
		},
		"warning recovery_not_permitted a2": func(input *Input, _ *pb.GetStatusResponse) {
			input.Observations[1].Status.Authorities = []*pb.AuthorityStatus{
				{KeyFingerprint: "own", Subjects: []string{"user:*"}, IssuedServerCertificate: true},
				{KeyFingerprint: "partner", Subjects: []string{"*"}},
			}
		},
		"warning authorities_differ a1": func(input *Input, a1 *pb.GetStatusResponse) {
			for _, observation := range input.Observations {
				observation.Status.Authorities = []*pb.AuthorityStatus{{Fingerprint: "own", Subjects: []string{"user:*"}}}
			}
			a1.Authorities[0].Subjects = []string{"*"}
		},
		"critical resources_low a1": func(_ *Input, a1 *pb.GetStatusResponse) {
			a1.DiskAvailableBytes, a1.Resources = 1, &pb.ResourceStatus{DiskLow: true}
		},
		"critical certificate_expiring a1": func(input *Input, a1 *pb.GetStatusResponse) {
			a1.ServerCertificateExpiresAt = timestamppb.New(input.Now.Add(-time.Minute))
		},
		"warning certificate_expiring a1": func(input *Input, a1 *pb.GetStatusResponse) {
			a1.ServerCertificateExpiresAt = timestamppb.New(input.Now.Add(29 * 24 * time.Hour))
			a1.CaCertificateExpiresAt = timestamppb.New(input.Now.Add(31 * 24 * time.Hour))
		},
		"warning certificate_expiring ": func(input *Input,
			_ *pb.GetStatusResponse) {
			input.CredentialExpiresAt = input.Now
		},
		"warning mixed_versions a1; warning mixed_versions a2,b1,b2,c1": func(_ *Input, a1 *pb.GetStatusResponse) { a1.Version = "new" },
		"warning old_cluster_format a1": func(input *Input, a1 *pb.GetStatusResponse) {
			for index, observation := range input.Observations {
				observation.Status.ClusterFormat, observation.Status.Nodes[index].SupportedFormat = 4, 5
			}
			a1.Nodes[0].SupportedFormat = 4
		},
		"critical skipped_release a2,b1,b2,c1": func(_ *Input, a1 *pb.GetStatusResponse) {
			a1.ClusterFormat, a1.Nodes[0].SupportedFormat = 1, 5
		},
		"critical quarantined a1; warning host_clock_stopped a1": func(_ *Input, a1 *pb.GetStatusResponse) {
			a1.HostClockStopped, a1.Quarantined, a1.GrantsSuspended = true, true, true
		},
	} {
		input := newHealthyInput()
		change(&input, input.Observations[0].Status)
		var findings []string
		for _, finding := range Diagnose(input).Findings {
			findings = append(findings, string(finding.Severity)+" "+finding.Code+" "+strings.Join(finding.Nodes, ","))
		}
		if actual := strings.Join(findings, "; "); actual != expected {
			t.Errorf("findings = %q, expected %q", actual, expected)
		}
	}
}
