package doctor

import (
	"cmp"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/protocol/trustsync"
)

// describeAuthorities returns the same text for nodes that trust the same authorities with the same scopes.
func describeAuthorities(status *pb.GetStatusResponse) string {
	var entries []string
	for _, authority := range status.GetAuthorities() {
		if !authority.GetRetired() {
			subjects, groups := slices.Sorted(slices.Values(authority.GetSubjects())), slices.Sorted(slices.Values(authority.GetGroups()))
			entries = append(entries, fmt.Sprintf("%s %q %q", authority.GetFingerprint(), subjects, groups))
		}
	}
	slices.Sort(entries)
	return fmt.Sprint(slices.Compact(entries))
}

// FindUsualAuthorities returns a status with the most common ca_file, or nil if none reports an authority.
func FindUsualAuthorities(statuses []*pb.GetStatusResponse) *pb.GetStatusResponse {
	statuses = slices.DeleteFunc(slices.Clone(statuses), func(status *pb.GetStatusResponse) bool { return len(status.GetAuthorities()) == 0 })
	if len(statuses) == 0 {
		return nil
	}
	nodeCounts := map[string]int{}
	for _, status := range statuses {
		nodeCounts[describeAuthorities(status)]++
	}
	return slices.MaxFunc(statuses, func(a, b *pb.GetStatusResponse) int {
		return cmp.Compare(nodeCounts[describeAuthorities(a)], nodeCounts[describeAuthorities(b)])
	})
}

func (s *diagnosisState) compareAuthorities() {
	usual := FindUsualAuthorities(s.statuses)
	for _, status := range s.statuses {
		if len(status.GetAuthorities()) > 0 && describeAuthorities(status) != describeAuthorities(usual) {
			s.AddFinding(Warning, "authorities_differ", status.GetNode(),
				fmt.Sprintf("ca_file has other authorities or scopes than that of %s, so the nodes accept different callers.", usual.GetNode()),
				"Give all nodes the same file. `grantd authority list` shows the difference.")
		}
	}
}

// examineRecoveryScope finds a ca_file that would refuse the commands that end an outage.
func (s *diagnosisState) examineRecoveryScope(status *pb.GetStatusResponse) {
	var subjects pki.Patterns
	// The commands sign with the cluster's own authority, if it has one.
	hasOwn := slices.ContainsFunc(status.GetAuthorities(), (*pb.AuthorityStatus).GetIssuedServerCertificate)
	for _, authority := range status.GetAuthorities() {
		if authority.GetIssuedServerCertificate() == hasOwn && authority.GetKeyFingerprint() != "" && !authority.GetRetired() {
			subjects = append(subjects, authority.GetSubjects()...)
		}
	}
	if len(subjects) == 0 || s.isCheckReplica(status.GetNode()) {
		return
	}
	if missing := slices.DeleteFunc(
		[]string{recovery.SubjectPrefix + "*", trustsync.StagingSubject},
		subjects.MatchesName,
	); len(
		missing,
	) > 0 {
		s.AddFinding(Warning, "recovery_not_permitted", status.GetNode(),
			fmt.Sprintf("The cluster's authority may not name %q, which `grantd recover` or a replacement without a quorum needs.", missing),
			"Put a `grantd-subject` line for each before the certificate of the cluster's own authority.")
	}
}
