package sim

import (
	"time"

	"polaris.example/grantd/internal/wire"
)

type link struct{ from, to string }

// network carries envelopes between machines. It promises nothing: under
// faults it loses, duplicates, reorders and delays them.
type network struct {
	cluster *cluster
	blocked map[link]bool
	// faultRate is the probability of each kind of fault for one message.
	faultRate float64
	// lastArrival keeps the messages of a link in order, apart from faults.
	lastArrival map[link]time.Duration
	// intercept, if set, sees each message first, and reports whether it takes the message off the network.
	intercept func(path link, envelope *wire.Envelope) bool
	// observeConfirmation, if set, sees each reply of a confirmer.
	observeConfirmation func(path link, reply confirmationReply)
}

func newNetwork(c *cluster) network {
	return network{cluster: c, blocked: map[link]bool{}, lastArrival: map[link]time.Duration{}}
}

// RoundTrips holds the round trips between the sites a and b, b and c, and a and c.
type RoundTrips [3]time.Duration

var (
	polarisRoundTrips = RoundTrips{30 * time.Millisecond, 42 * time.Millisecond, 75 * time.Millisecond}
	globalRoundTrips  = RoundTrips{85 * time.Millisecond, 170 * time.Millisecond, 230 * time.Millisecond}
	// With remoteSiteRoundTrips, site c has the longest supported round trip to a majority. With maxRoundTrips, every site has.
	remoteSiteRoundTrips = RoundTrips{30 * time.Millisecond, 390 * time.Millisecond, 400 * time.Millisecond}
	maxRoundTrips        = RoundTrips{400 * time.Millisecond, 400 * time.Millisecond, 400 * time.Millisecond}
)

// getDelay returns half the round trip between the sites of two nodes.
func (c *cluster) getDelay(from, to string) time.Duration {
	switch sites := string(min(from[0], to[0])) + string(max(from[0], to[0])); sites {
	case "ab":
		return c.options.RoundTrips[0] / 2
	case "bc":
		return c.options.RoundTrips[1] / 2
	case "ac":
		return c.options.RoundTrips[2] / 2
	default:
		return 200 * time.Microsecond
	}
}

func (n *network) sendEnvelope(from, to string, envelope *wire.Envelope) {
	c, path := n.cluster, link{from, to}
	if envelope.GetLeaseReturn() != nil {
		c.counts["path: lease return"]++
	}
	if c.options.MaxFormat != 0 {
		envelope.SupportedFormat = uint32(c.options.MaxFormat)
	}
	if n.intercept != nil && n.intercept(path, envelope) || n.blocked[path] || n.drawFault() {
		return
	}
	deliver := func() { n.deliverEnvelope(path, envelope) }
	// The forwarder reports a refusal as final if it sent one copy, because the transport delivers at most once.
	if n.drawFault() && envelope.GetProposal() == nil {
		c.scheduleEvent(c.drawDuration(0, 3*time.Second), deliver)
	}
	if n.drawFault() {
		c.scheduleEvent(c.drawDuration(0, 1500*time.Millisecond), deliver)
		return
	}
	n.deliverInOrder(path, envelope, c.drawDuration(0, time.Millisecond))
}

// deliverInOrder delivers envelope after the delay of path and extraDelay, and after the earlier messages of path.
func (n *network) deliverInOrder(path link, envelope *wire.Envelope, extraDelay time.Duration) {
	c := n.cluster
	arrival := max(n.lastArrival[path], c.now+c.getDelay(path.from, path.to)+extraDelay)
	n.lastArrival[path] = arrival
	c.scheduleEvent(arrival-c.now, func() { n.deliverEnvelope(path, envelope) })
}

func (n *network) deliverEnvelope(path link, envelope *wire.Envelope) {
	for _, m := range n.cluster.findMachines(path.to) {
		if p := m.process; p != nil {
			if !p.paused && !m.baselineLag.isFrozen {
				m.adoptSentLag(envelope)
			}
			p.postEvent(func() { p.node.Receive(path.from, envelope) })
		}
	}
}

func (n *network) drawFault() bool { return n.faultRate > 0 && n.cluster.drawChance(n.faultRate) }

// blockTraffic drops the traffic from each of sources to each of targets.
func (n *network) blockTraffic(sources, targets []*machine) {
	for _, source := range sources {
		for _, target := range targets {
			n.blocked[link{source.name, target.name}] = true
		}
	}
}

func (n *network) partitionMachines(left, right []*machine) {
	n.blockTraffic(left, right)
	n.blockTraffic(right, left)
}

func (n *network) healPartitions() { clear(n.blocked) }

// findMachines returns the machine of node, and any stale one that claims the same name.
func (c *cluster) findMachines(node string) []*machine {
	var found []*machine
	for index, m := range c.machines {
		if m.name == node {
			found = c.machines[index : index+1 : index+1]
		}
	}
	for _, m := range c.staleMachines {
		if m.name == node {
			found = append(found, m)
		}
	}
	return found
}
