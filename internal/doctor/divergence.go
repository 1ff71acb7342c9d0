package doctor

import (
	"cmp"
	"fmt"
	"strings"

	"polaris.example/grantd/internal/protocol/recovery"
)

// examineDivergence reports every unequal pair of outcome hashes. The nodes of one side share a finding.
func (s *diagnosisState) examineDivergence() {
	var firstIndex uint64
	differingNodes := map[string][]string{}
	for _, status := range s.statuses {
		for _, peer := range status.GetNodes() {
			if index := peer.GetOutcomeMismatchIndex(); index != 0 {
				differingNodes[status.GetNode()] = append(differingNodes[status.GetNode()], peer.GetNode().GetName())
				firstIndex = min(cmp.Or(firstIndex, index), index)
			}
		}
	}
	for _, status := range s.statuses {
		if names := differingNodes[status.GetNode()]; names != nil {
			s.AddFinding(Critical, "replicas_diverged", status.GetNode(),
				fmt.Sprintf("These nodes have derived other results from the same log than %s, at or before index %d.",
					strings.Join(names, ", "), firstIndex),
				recovery.DivergenceAction+formatRunbookReference("Diverged replicas"))
		}
	}
}

func (s *diagnosisState) examineRetainedStores() {
	for _, status := range s.statuses {
		if stores := status.GetRetainedStores(); len(stores) > 0 {
			s.AddFinding(Critical, "diverged_store_retained", status.GetNode(),
				"A quorum has derived other results from the same log, so a write that the node acknowledged may have no effect. "+
					"Its data directory still has the former stores: "+strings.Join(stores, ", ")+".",
				"Repeat the recent revocations and deny rules, then delete those stores."+formatRunbookReference("Diverged replicas"))
		}
	}
}
