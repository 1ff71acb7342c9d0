package doctor

import (
	"fmt"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

// The thresholds equal those of deploy/prometheus/alerts.yml.
const (
	// MinDiskPercent is the available share of a file system below which a node has the finding disk_low.
	MinDiskPercent         = 15
	minCertificateLifetime = 30 * 24 * time.Hour
)

func (s *diagnosisState) examineResources() {
	s.compareAuthorities()
	hasMixedVersions := slices.ContainsFunc(
		s.statuses,
		func(status *pb.GetStatusResponse) bool { return status.GetVersion() != s.statuses[0].GetVersion() },
	)
	for _, status := range s.statuses {
		node := status.GetNode()
		s.examineReserves(status)
		s.examineCertificate(
			node,
			"The server certificate",
			status.GetServerCertificateExpiresAt().AsTime(),
			"Replace server.crt and server.key. The replica reloads them.",
		)
		s.examineCertificate(
			node,
			"The CA certificate",
			status.GetCaCertificateExpiresAt().AsTime(),
			"Replace it, starting with `grantd authority rotate`.",
		)
		s.examineAuthorities(status)
		if hasMixedVersions {
			s.AddFinding(Warning, "mixed_versions", node, fmt.Sprintf("These nodes run version %s, and others do not.", status.GetVersion()),
				"Finish the upgrade."+formatRunbookReference("Rolling upgrade"))
		}
	}
	s.examineCertificate("", "This command's own certificate", s.CredentialExpiresAt, "Issue a new one with `grantd certificate issue`.")
}

// examineReserves reports a node below a reserve as critical, like the alert GrantdResourcesLow.
func (s *diagnosisState) examineReserves(status *pb.GetStatusResponse) {
	const (
		effect   = ", so these nodes refuse new grants with RESOURCES_LOW. All nodes do unless a quorum of voters is above its reserves."
		diskStep = "Free space or grow the file system. A replica exits when its disk is full, " +
			"and a transfer needs room for a second copy of the state."
	)
	node := status.GetNode()
	reference := formatRunbookReference("Low disk space or memory")
	switch {
	case status.GetResources().GetDiskLow():
		s.AddFinding(Critical, "resources_low", node, "The available disk space is below its reserve"+effect, diskStep+reference)
	case status.GetDiskAvailableBytes()*100 < status.GetDiskSizeBytes()*MinDiskPercent:
		s.AddFinding(Warning, "disk_low", node,
			fmt.Sprintf("Less than %d%% of the data directory's file system is available.", MinDiskPercent), diskStep)
	case status.GetDiskSizeBytes() > 0 && status.GetDiskAvailableBytes() < status.GetResources().GetStateSizeBytes():
		s.AddFinding(Warning, "disk_low", node, "The available disk space is less than the size of the state.", diskStep)
	}
	if status.GetResources().GetMemoryLow() {
		s.AddFinding(Critical, "resources_low", node, "The available memory is below its reserve"+effect,
			"Add memory or raise the cgroup's limit, or revoke the largest usage in `grantd quota list`."+reference)
	}
}

// examineCertificate ignores an expiry that is not set.
func (s *diagnosisState) examineCertificate(node, description string, expiresAt time.Time, nextStep string) {
	if expiresAt.Unix() <= 0 || expiresAt.Sub(s.Now) >= minCertificateLifetime {
		return
	}
	severity, format := Warning, "%s is valid only until %s."
	if expiresAt.Before(s.Now) {
		severity, format = Critical, "%s expired at %s, so the checks of new connections fail."
	}
	s.AddFinding(severity, "certificate_expiring", node, fmt.Sprintf(format, description, expiresAt.UTC().Format(time.RFC3339)), nextStep)
}

func (s *diagnosisState) examineAuthorities(status *pb.GetStatusResponse) {
	s.examineRecoveryScope(status)
	for _, authority := range status.GetAuthorities() {
		switch name := fmt.Sprintf("The authority %.16s in ca_file", authority.GetFingerprint()); {
		case authority.GetRetired():
			s.AddFinding(Warning, "retired_authority", status.GetNode(), name+" is retired, and the cluster refuses its certificates.",
				"Copy the current ca.crt over the node's own.")
		case len(authority.GetSubjects()) == 0:
			s.AddFinding(Warning, "authority_without_subjects", status.GetNode(),
				name+" may name no subject, so its certificates are refused.",
				"Put a line such as `grantd-subject: partner:*` before its certificate, or remove it.")
		}
	}
}
