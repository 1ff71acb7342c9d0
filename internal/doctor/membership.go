package doctor

import (
	"fmt"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
)

// Membership is the newest membership that any node has applied.
type Membership struct {
	Voters        []string `json:"voters"`
	QuorumSize    uint32   `json:"quorum_size"`
	StandbyVoters []string `json:"standby_voters,omitempty"`
}

// String returns a sentence.
func (m *Membership) String() string {
	if len(m.StandbyVoters) == 0 {
		return fmt.Sprintf("A quorum is %d of the %d voters.", m.QuorumSize, len(m.Voters))
	}
	return fmt.Sprintf("The membership is reduced: a quorum is %d of %s.", m.QuorumSize, strings.Join(m.Voters, ", "))
}

// listMembers returns the voters that count in quorums. A node of version 0.4.0 or with an empty disk reports no membership.
func listMembers(status *pb.GetStatusResponse) []string {
	if status.GetMembership() == nil {
		return listVoters(status)
	}
	return slices.Sorted(slices.Values(status.GetMembership().GetVoters()))
}

func (s *diagnosisState) examineMembership() {
	var newest *pb.GetStatusResponse
	for _, status := range s.statuses {
		if status.GetMembership() != nil && (newest == nil || status.GetMembership().GetIndex() > newest.GetMembership().GetIndex()) {
			newest = status
		}
	}
	if newest == nil {
		return
	}
	current := newest.GetMembership()
	s.Membership = &Membership{
		Voters: listMembers(newest), QuorumSize: current.GetQuorumSize(), StandbyVoters: slices.Sorted(slices.Values(current.GetStandbyVoters())),
	}
	for _, node := range s.Membership.StandbyVoters {
		s.AddFinding(Warning, "membership_reduced", node, "These voters fell silent and became standbys, which count in no quorum.",
			"Start, reconnect or replace them. The membership then expands by itself."+formatRunbookReference("Reduced membership"))
	}
}
