package peers

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

// ObserveProbeRoundTrip takes the positive time from a recovery probe to the node's answer.
func (p *Peer) ObserveProbeRoundTrip(sample time.Duration) {
	p.ProbeRoundTrip = min(cmp.Or(p.ProbeRoundTrip, sample), sample)
}

// SortByDistance sorts nodes by the shortest known round trip to their site.
// Those in ownSite come first, and those in unmeasured sites last.
func (t Table) SortByDistance(nodes []*pb.Node, ownSite string) {
	const unknown = time.Duration(math.MaxInt64)
	roundTripsBySite := map[string]time.Duration{}
	for _, node := range nodes {
		peer := t.GetPeer(node.Name)
		roundTripsBySite[node.Site] = min(cmp.Or(roundTripsBySite[node.Site], unknown), cmp.Or(peer.RoundTrip, peer.ProbeRoundTrip, unknown))
	}
	roundTripsBySite[ownSite] = 0
	slices.SortStableFunc(nodes, func(a, b *pb.Node) int { return cmp.Compare(roundTripsBySite[a.Site], roundTripsBySite[b.Site]) })
}
