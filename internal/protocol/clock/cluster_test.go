package clock_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/replica/witness"
)

const (
	voterCount    = 5
	stepDuration  = 5 * time.Millisecond
	roundInterval = 50 * time.Millisecond
	// startTime is 2027-01-01.
	startTime = model.Time(1_798_761_600 * time.Second)
)

func signWithHash(key, message []byte) []byte {
	digest := sha256.Sum256(slices.Concat(key, message))
	return digest[:]
}

// testCluster runs five voters and one check replica on simulated time. elapsed is true time.
type testCluster struct {
	t           testing.TB
	random      *rand.Rand
	elapsed     time.Duration
	nodes       []*testNode
	nodeList    []*pb.Node
	floor       model.Time
	pending     map[time.Duration][]func()
	verifyCount int
	// If isFullProtocol is true, the nodes also tick, exchange baselines and probe their witnesses, as replicas do.
	isFullProtocol bool
	// siteDelay, if set, replaces the random delay of a message between two sites. Two consecutive nodes share a site.
	siteDelay time.Duration
	// If hasFastSiteLinks is true, a message within a site arrives at once.
	hasFastSiteLinks bool
	// If isFloorFixed is true, no node appends a record.
	isFloorFixed bool
	// An answer of a witness is up to maxPollLatency old when the replica reads its clocks.
	maxPollLatency time.Duration
}

type testNode struct {
	name    string
	site    int
	tracker *clock.Tracker
	device  *witness.Device
	bootID  uint64
	host    clock.LinearClock
	// counterOffset keeps the counter continuous across witness restarts.
	counterOffset time.Duration
	// frozenDuration is time that passed without the node's timebases showing it.
	frozenDuration time.Duration
	isDown         bool
	round          uint64
	estimate       *clock.Estimate
	// extraDelay is added to each message that the node receives.
	extraDelay time.Duration
	// Messages that arrive until queuesUntil wait, as in the socket of a frozen machine.
	queuesUntil time.Duration
}

func newTestCluster(t testing.TB, seed uint64) *testCluster {
	return newTestClusterWithVoters(t, seed, voterCount)
}

func newTestClusterWithVoters(t testing.TB, seed uint64, voterCount int) *testCluster {
	c := &testCluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), pending: map[time.Duration][]func(){}}
	for index := range voterCount + 1 {
		name := fmt.Sprint("node", index)
		c.nodeList = append(c.nodeList, &pb.Node{Name: name, Voter: index < voterCount, WitnessKeys: [][]byte{[]byte(name)}})
		// Every host clock has a drift within the bound.
		node := &testNode{name: name, site: index / 2 % 3, host: clock.LinearClock{Rate: 1 + (c.random.Float64()-0.5)*800e-6}}
		node.tracker = clock.NewTracker(clock.TrackerConfig{ClusterID: "test", Node: name, Verify: c.verifySignature})
		c.restartWitness(node)
		node.estimate = node.tracker.GetEstimate(c.readClocks(node), 0)
		c.nodes = append(c.nodes, node)
	}
	for _, node := range c.nodes {
		node.tracker.SetNodes(c.nodeList)
	}
	return c
}

func (c *testCluster) verifySignature(key, message, signature []byte) bool {
	c.verifyCount++
	return bytes.Equal(signature, signWithHash(key, message))
}

func (c *testCluster) getTrueTime() model.Time { return startTime.Add(c.elapsed) }

func (c *testCluster) getMonotonic(node *testNode) time.Duration {
	return c.elapsed - node.frozenDuration
}

func (c *testCluster) readClocks(node *testNode) clock.Reading {
	monotonic := c.getMonotonic(node)
	return clock.Reading{Host: node.host.GetValue(monotonic), Counter: node.counterOffset + node.device.GetCounter().GetValue(monotonic)}
}

func (c *testCluster) restartWitness(node *testNode) {
	if node.device != nil {
		node.counterOffset = c.readClocks(node).Counter
	}
	node.bootID = c.random.Uint64()
	sign := func(message []byte) []byte { return signWithHash([]byte(node.name), message) }
	node.device = witness.NewDevice(
		witness.DeviceConfig{ClusterID: "test", Node: node.name, BootID: node.bootID, Sign: sign},
		c.getMonotonic(node),
	)
}

func (c *testCluster) setFault(node *testNode, fault witness.Fault) {
	node.device.SetFault(fault, c.getMonotonic(node))
}

// freezeNode stops node and both of its timebases for duration.
func (c *testCluster) freezeNode(node *testNode, duration time.Duration) {
	node.isDown = true
	c.runFor(duration, nil)
	node.isDown = false
	node.frozenDuration += duration
}

// newPoll returns an answer of node's witness, whose error is up to its stated 1 ms.
func (c *testCluster) newPoll(node *testNode) clock.Poll {
	nonce := binary.BigEndian.AppendUint64(nil, c.random.Uint64())
	earliest := c.getTrueTime().Add(-time.Duration(c.random.Int64N(int64(2 * time.Millisecond))))
	var latency time.Duration
	if c.maxPollLatency > 0 {
		latency = time.Duration(c.random.Int64N(int64(c.maxPollLatency)))
		earliest = earliest.Add(-latency)
	}
	observation := node.device.Observe(
		nonce,
		c.getMonotonic(node),
		model.Interval{Earliest: earliest, Latest: earliest.Add(2 * time.Millisecond)},
	)
	now := c.readClocks(node)
	sentAt := addElapsed(now, -latency)
	return clock.Poll{Nonce: nonce, BootID: node.bootID, SentAt: sentAt, ReceivedAt: now, Observation: observation, Round: node.round}
}

// sendMessage runs deliver at receiver after 5 to 40 ms, unless siteDelay is set.
func (c *testCluster) sendMessage(sender, receiver *testNode, deliver func()) {
	if c.hasFastSiteLinks && sender.site == receiver.site {
		if !receiver.isDown {
			deliver()
		}
		return
	}
	delay := time.Duration(1+c.random.IntN(8)) * stepDuration
	if c.siteDelay > 0 {
		if delay = c.siteDelay; sender.site == receiver.site {
			delay = stepDuration
		}
	}
	arrival := c.elapsed + receiver.extraDelay + delay
	c.scheduleDelivery(receiver, arrival, deliver)
}

func (c *testCluster) scheduleDelivery(receiver *testNode, arrival time.Duration, deliver func()) {
	c.pending[arrival] = append(c.pending[arrival], func() {
		if c.elapsed <= receiver.queuesUntil {
			c.scheduleDelivery(receiver, receiver.queuesUntil+stepDuration, deliver)
		} else if !receiver.isDown {
			deliver()
		}
	})
}

func (c *testCluster) sendRound(holder *testNode) {
	holder.round++
	round, sentAt := holder.round, c.readClocks(holder)
	if c.isFullProtocol {
		probe := c.newPoll(holder)
		probe.IsProbe = true
		holder.tracker.ObserveLocal(probe, c.floor)
	}
	for _, grantor := range c.nodes {
		if c.hasFastSiteLinks && !grantor.isDown {
			// A replica sends a heartbeat as often as a round.
			heartbeat := holder.tracker.GetBaseline(sentAt)
			c.sendMessage(holder, grantor, func() { grantor.tracker.ObserveReplacement(holder.name, heartbeat, c.readClocks(grantor)) })
		}
		c.sendMessage(holder, grantor, func() {
			signed, baseline := grantor.tracker.GetLocalEvidence(c.readClocks(grantor)), grantor.tracker.GetBaseline(c.readClocks(grantor))
			c.sendMessage(grantor, holder, func() {
				if c.isFullProtocol {
					holder.tracker.ObserveBaseline(grantor.name, baseline, sentAt, c.readClocks(holder))
				}
				holder.tracker.ObserveRemote(grantor.name, signed, round, sentAt, c.readClocks(holder))
				c.updateEstimate(holder)
			})
		})
	}
}

func (c *testCluster) updateEstimate(node *testNode) {
	node.estimate = node.tracker.GetEstimate(c.readClocks(node), c.floor)
}

// appendRecord lets node act as the leader, falseticker or not, and asserts that the floor stays true.
func (c *testCluster) appendRecord(node *testNode) {
	record, err := node.tracker.NewRecord(c.readClocks(node), c.floor, 0)
	if err != nil || c.isFloorFixed {
		return
	}
	interval, err := evidence.ValidateRecord(record, c.floor)
	if err != nil || interval.Earliest < c.floor || interval.Earliest > c.getTrueTime() {
		c.t.Fatalf("%s at %v: evidence.ValidateRecord = %v, %v with floor %v", node.name, c.getTrueTime(), interval, err, c.floor)
	}
	c.floor = interval.Earliest
}

// runFor advances true time by duration, and calls afterStep, if not nil, after each step.
func (c *testCluster) runFor(duration time.Duration, afterStep func()) {
	for end := c.elapsed + duration; c.elapsed < end; {
		c.elapsed += stepDuration
		for _, deliver := range c.pending[c.elapsed] {
			deliver()
		}
		delete(c.pending, c.elapsed)
		for index, node := range c.nodes {
			phase := c.elapsed + time.Duration(index)*3*stepDuration
			if !node.isDown && phase%witness.PollInterval == 0 {
				node.tracker.ObserveLocal(c.newPoll(node), c.floor)
				c.updateEstimate(node)
				c.appendRecord(node)
			}
			if !node.isDown && c.isFullProtocol && phase%clock.TickInterval == 0 {
				node.tracker.Tick(c.readClocks(node))
			}
			if !node.isDown && phase%roundInterval == 0 {
				c.sendRound(node)
			}
		}
		if afterStep != nil {
			afterStep()
		}
	}
}

// getInterval returns node's decision interval, and asserts that it contains true time.
func (c *testCluster) getInterval(node *testNode) (model.Interval, *apierror.Error) {
	c.t.Helper()
	interval, err := node.estimate.GetInterval(c.readClocks(node), 0, c.floor)
	if err == nil && !interval.Contains(c.getTrueTime()) {
		c.t.Fatalf("%s: interval %v does not contain true time %v", node.name, interval, c.getTrueTime())
	}
	return interval, err
}

// requireReason asserts the reason of the nodes' refusal; "" means that they serve.
func (c *testCluster) requireReason(expected string, nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		actual := ""
		_, err := c.getInterval(node)
		if err != nil {
			actual = err.Reason
		}
		if actual != expected {
			c.t.Fatalf("%s after %v: GetInterval fails with %v, expected reason %q", node.name, c.elapsed, err, expected)
		}
	}
}
