package doctor

import (
	"fmt"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
)

// Proof says how the checks of Nodes are proved to be current.
type Proof struct {
	// Kind is "lease", "confirmation" or "quorum_round".
	Kind string `json:"kind"`
	// Reason says why the nodes use no cheaper proof.
	Reason string   `json:"reason,omitempty"`
	Nodes  []string `json:"nodes"`
}

var proofDescriptionsByKind = map[string]string{
	"lease":        "a lease, without a round trip",
	"confirmation": "a confirmation within the site",
	"quorum_round": "a quorum round between sites",
}

// FormatProofKind returns the Proof.Kind of status, or the empty string if its node decides no checks or reports no proof.
func FormatProofKind(status *pb.GetStatusResponse) string {
	if !status.GetReady() || status.GetProof() == nil {
		return ""
	}
	return strings.ToLower(status.GetProof().GetKind().String())
}

// GroupProofs groups the nodes that decide checks by their proof and its reason.
func GroupProofs(statuses []*pb.GetStatusResponse) (proofs []Proof) {
	for _, status := range statuses {
		kind, reason := FormatProofKind(status), status.GetProof().GetReason()
		if index := slices.IndexFunc(proofs, func(p Proof) bool { return p.Kind == kind && p.Reason == reason }); index >= 0 {
			proofs[index].Nodes = append(proofs[index].Nodes, status.GetNode())
		} else if kind != "" {
			proofs = append(proofs, Proof{Kind: kind, Reason: reason, Nodes: []string{status.GetNode()}})
		}
	}
	return proofs
}

// String returns a sentence.
func (p Proof) String() string {
	sentence := fmt.Sprintf("Checks at %s use %s", strings.Join(p.Nodes, ", "), proofDescriptionsByKind[p.Kind])
	if p.Reason != "" {
		sentence += ", because " + p.Reason
	}
	return sentence + "."
}

// examineZones finds zones that keep confirmer_count from taking effect. A confirmer that is down has a finding of its own.
func (s *diagnosisState) examineZones() {
	const nextStep = "Set zone in the config.json of each node of the site to its failure domain, and restart those replicas one at a time."
	for _, status := range s.statuses {
		proof := status.GetProof()
		if proof.GetKind() != pb.ProofStatus_QUORUM_ROUND || proof.GetLiveConfirmerCount() >= proof.GetConfirmerCount() {
			continue
		}
		if proof.GetZone() == "" || slices.ContainsFunc(proof.GetConfirmers(), hasUnusableZone) {
			s.AddFinding(Warning, "zone_unusable", status.GetNode(),
				"Checks take quorum rounds despite confirmer_count, because replicas of the site share a zone or have none.",
				nextStep+formatRunbookReference("Slow checks"))
		}
	}
}

func hasUnusableZone(confirmer *pb.ConfirmerStatus) bool {
	return confirmer.GetState() == pb.ConfirmerStatus_SAME_ZONE || confirmer.GetState() == pb.ConfirmerStatus_NO_ZONE
}
