package sim

import "slices"

// partialPartitionShare is the share of runs that end with random broken links at their faulty voters.
const partialPartitionShare = 0.2

// breakRandomLinks blocks a random subset of the directions of the links between faulty and all voters. It returns the repair.
func (c *cluster) breakRandomLinks(faulty []*machine) func() {
	voters := c.machines[:c.options.VoterCount]
	for _, source := range voters {
		for _, target := range voters {
			isCandidate := source != target && (slices.Contains(faulty, source) || slices.Contains(faulty, target))
			if isCandidate && c.drawChance(0.3) {
				c.network.blockTraffic([]*machine{source}, []*machine{target})
				c.recordEvent("path: direction of a link blocked", source.name, target.name)
			}
		}
	}
	return c.network.healPartitions
}
