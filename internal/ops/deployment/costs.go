package deployment

import (
	"fmt"
	"maps"
	"slices"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
)

// DescribeCosts returns lines that say what the cluster will tolerate, what its checks will cost, and how to lower that cost.
func (s Spec) DescribeCosts() []string {
	lines := []string{"The cluster tolerates the failure of any 2 voters, or of one site. A few seconds later, it tolerates 1 more."}
	if len(s.Voters) < model.MaxVoterCount {
		lines = []string{"The cluster tolerates the failure of any 2 voters, or of one site. With a sixth voter, it would then tolerate 1 more."}
	}
	if s.HostClock == config.HostClockContinuous {
		return append(lines, "Checks use a lease, without a round trip. You have declared that no node's machine is ever paused.")
	}
	if len(s.Voters) < model.MaxVoterCount {
		lines = append(lines, "Without VMClock devices, each write takes an extra round trip between sites. A sixth voter avoids it.")
	}
	if s.IndependentCallers {
		lines = append(lines, "independent_callers takes effect only on a node with a VMClock device or saved_mark_beyond_restore.")
	}
	if s.ConfirmerCount == 0 {
		return append(lines, "Checks use a quorum round, which is a round trip to another site.",
			"To keep them within a site, give each --node a ZONE and pass --confirmer-count 1. docs/deployment.md says what that declares.")
	}
	zoneCount := s.ConfirmerCount + 1
	zonesBySite := map[string][]string{}
	for _, voter := range s.Voters {
		if !slices.Contains(zonesBySite[voter.Site], voter.Zone) {
			zonesBySite[voter.Site] = append(zonesBySite[voter.Site], voter.Zone)
		}
	}
	for _, site := range slices.Sorted(maps.Keys(zonesBySite)) {
		if count := len(zonesBySite[site]); count >= zoneCount {
			lines = append(lines, fmt.Sprintf("Checks in site %s use a confirmation, which is a round trip within the site.", site))
		} else {
			lines = append(lines, fmt.Sprintf("Checks in site %s use a quorum round to another site, because it has nodes in %d of the %d "+
				"required zones. Add check replicas with `grantd node add --zone`.", site, count, zoneCount))
		}
	}
	return append(lines,
		fmt.Sprintf("You have declared that %d replicas in different zones of a site are never paused or restored at the same time.", zoneCount))
}
