package clock_test

import (
	"crypto/ed25519"
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/wire"
)

func newServingCluster(t testing.TB) (*testCluster, *testNode) {
	c := newTestCluster(t, 1)
	c.runFor(settleDuration, nil)
	c.requireReason("", c.nodes...)
	return c, c.nodes[0]
}

func addElapsed(reading clock.Reading, elapsed time.Duration) clock.Reading {
	return clock.Reading{Host: reading.Host + elapsed, Counter: reading.Counter + elapsed}
}

func TestSignatureCoversEveryField(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKey := key.Public().(ed25519.PublicKey)
	observation := &wire.Observation{
		ClusterId: "c", Node: "n", BootId: 1, Sequence: 1, Nonce: []byte{1}, EarliestUnixNanos: 1, LatestUnixNanos: 1, CounterNanos: 1,
	}
	signature := ed25519.Sign(key, evidence.EncodeSignedFields(observation))
	if !evidence.VerifyEd25519(publicKey, evidence.EncodeSignedFields(observation), signature) || evidence.VerifyEd25519(nil, nil, signature) {
		t.Fatal("evidence.VerifyEd25519 must accept the signing key and refuse an empty one")
	}
	fields := observation.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field, changed := fields.Get(index), proto.CloneOf(observation)
		changed.ProtoReflect().Clear(field)
		if field.Name() != "signature" && evidence.VerifyEd25519(publicKey, evidence.EncodeSignedFields(changed), signature) {
			t.Errorf("the signature does not cover %s", field.Name())
		}
	}
}

func TestAuthenticButWrongObservationIsRejected(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*wire.Observation)
		expected string
	}{
		"cluster":  {func(o *wire.Observation) { o.ClusterId = "other" }, apierror.ClockEvidenceInvalid},
		"node":     {func(o *wire.Observation) { o.Node = "node1" }, apierror.ClockEvidenceInvalid},
		"inverted": {func(o *wire.Observation) { o.LatestUnixNanos = o.GetEarliestUnixNanos() - 1 }, apierror.ClockEvidenceInvalid},
		"sequence": {func(o *wire.Observation) { o.Sequence-- }, apierror.ClockRolledBack},
		"unbounded": {
			func(o *wire.Observation) { o.EarliestUnixNanos, o.LatestUnixNanos = math.MinInt64, math.MaxInt64 },
			apierror.ClockUncertain,
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, node := newServingCluster(t)
			c.elapsed += time.Millisecond
			poll := c.newPoll(node)
			test.change(poll.Observation)
			poll.Observation.Signature = signWithHash([]byte(node.name), evidence.EncodeSignedFields(poll.Observation))
			node.tracker.ObserveLocal(poll, c.floor)
			c.updateEstimate(node)
			c.requireReason(test.expected, node)
		})
	}
}

func TestAgeCountsFromSendingNonce(t *testing.T) {
	c, node := newServingCluster(t)
	c.runFor(stepDuration, nil)
	poll := c.newPoll(node)
	poll.ReceivedAt = addElapsed(poll.SentAt, 600*time.Millisecond)
	node.tracker.ObserveLocal(poll, c.floor)
	if node.tracker.GetLocalEvidence(addElapsed(poll.SentAt, 999*time.Millisecond)) == nil {
		t.Error("the evidence is dead after 999 ms")
	}
	if node.tracker.GetLocalEvidence(addElapsed(poll.SentAt, time.Second)) != nil {
		t.Error("the evidence is live after 1 s")
	}
}

func TestQueuedPollIsNotTakenForRollback(t *testing.T) {
	c, node := newServingCluster(t)
	c.runFor(stepDuration, nil)
	poll := c.newPoll(node)
	c.elapsed += 200 * time.Millisecond
	c.floor = c.getTrueTime()
	c.updateEstimate(node)
	node.tracker.ObserveLocal(poll, c.floor)
	c.updateEstimate(node)
	c.requireReason("", node)
}

func TestForwardedEvidenceIsVerifiedOnceAndGainsNoLifetime(t *testing.T) {
	c, node := newServingCluster(t)
	remote, start := c.nodes[1], c.readClocks(node)
	older := &wire.Evidence{Observation: c.newPoll(remote).Observation}
	signed := &wire.Evidence{Observation: c.newPoll(remote).Observation}
	forged := &wire.Evidence{Observation: proto.CloneOf(signed.GetObservation())}
	forged.Observation.Sequence++

	c.verifyCount = 0
	for elapsed := time.Duration(0); elapsed < 2*time.Second; elapsed += roundInterval {
		now := addElapsed(start, elapsed)
		for _, forwarded := range []*wire.Evidence{signed, older, nil} {
			node.round++
			node.tracker.ObserveRemote(remote.name, forwarded, node.round, now, now)
		}
		if _, isLive := node.tracker.GetNodeInterval(remote.name, now); isLive != (elapsed < time.Second) {
			t.Fatalf("after %v: isLive = %v", elapsed, isLive)
		}
	}
	if c.verifyCount != 1 {
		t.Errorf("verifyCount = %d, expected 1", c.verifyCount)
	}
	now := addElapsed(start, 2*time.Second)
	node.tracker.ObserveRemote(remote.name, forged, node.round+1, now, now)
	if _, isLive := node.tracker.GetNodeInterval(remote.name, now); isLive {
		t.Error("evidence with a wrong signature is live")
	}
}

func TestEstimateDiesWithNeededRemoteEvidence(t *testing.T) {
	c, node := newServingCluster(t)
	for _, remote := range c.nodes[1:] {
		remote.isDown = true
	}
	c.runFor(700*time.Millisecond, nil)
	c.requireReason("", node)
	now := c.readClocks(node)
	for _, err := range []*apierror.Error{
		getError(node.estimate.GetInterval(addElapsed(now, 300*time.Millisecond), 0, 0)),
		getError(node.estimate.GetInterval(now, 300*time.Millisecond, 0)),
		getError(node.estimate.GetInterval(now, math.MaxInt64, 0)),
	} {
		if err == nil || err.Reason != apierror.ClockEvidenceStale {
			t.Errorf("GetInterval fails with %v, expected %s", err, apierror.ClockEvidenceStale)
		}
	}
}

func getError(_ model.Interval, err *apierror.Error) *apierror.Error { return err }

func TestGetIntervalAppliesUnobservedTimeAndFloor(t *testing.T) {
	c, node := newServingCluster(t)
	now := c.readClocks(node)
	plain, _ := node.estimate.GetInterval(now, 0, 0)
	expected := model.Interval{Earliest: c.getTrueTime(), Latest: plain.Latest.Add(100 * time.Millisecond)}
	if actual, err := node.estimate.GetInterval(now, 100*time.Millisecond, c.getTrueTime()); err != nil || actual != expected {
		t.Errorf("GetInterval = %v, %v; expected %v", actual, err, expected)
	}
	if count := testing.AllocsPerRun(10, func() {
		_, _ = node.estimate.GetInterval(now, 0, 0)
		_, _ = node.estimate.GetInterval(now, 0, model.MaxTime)
	}); count != 0 {
		t.Errorf("GetInterval allocates %v times", count)
	}
}

func TestSetNodesRotatesKeys(t *testing.T) {
	c, node := newServingCluster(t)
	setKeys := func(index int, keys ...string) {
		c.nodeList[index] = proto.CloneOf(c.nodeList[index])
		c.nodeList[index].WitnessKeys = nil
		for _, key := range keys {
			c.nodeList[index].WitnessKeys = append(c.nodeList[index].WitnessKeys, []byte(key))
		}
		node.tracker.SetNodes(c.nodeList)
		c.updateEstimate(node)
	}
	setKeys(0, "next", "node0")
	setKeys(1, "replaced")
	setKeys(2, "node2", "node0") // A second node with the first one's witness.
	c.requireReason("", node)
	setKeys(3)
	c.requireReason(apierror.ClockEvidenceMissing, node)
	setKeys(0, "next")
	c.requireReason(apierror.ClockEvidenceInvalid, node)
}

func TestValidateRecord(t *testing.T) {
	c, node := newServingCluster(t)
	valid, _ := node.tracker.NewRecord(c.readClocks(node), c.floor, 0)
	if signed := valid.GetEvidence(); len(signed) != voterCount || signed[0].GetObservation().GetNode() != node.name {
		t.Fatalf("evidence = %v, expected the leader's and then the other voters'", signed)
	}
	for expected, change := range map[string]func(*wire.ClockRecord){
		apierror.ClockEvidenceMissing: func(r *wire.ClockRecord) { r.Evidence = nil },
		apierror.ClockEvidenceStale:   func(r *wire.ClockRecord) { r.Evidence[2].MaxAgeNanos = int64(time.Second) },
		apierror.ClockEvidenceInvalid: func(r *wire.ClockRecord) { r.Evidence[0].MinAgeNanos = -1 },
		apierror.ClockRolledBack:      func(r *wire.ClockRecord) { r.EarliestUnixNanos, r.LatestUnixNanos = 0, int64(c.floor)-1 },
	} {
		record := proto.CloneOf(valid)
		change(record)
		if _, err := evidence.ValidateRecord(record, c.floor); err == nil || err.Reason != expected {
			t.Errorf("evidence.ValidateRecord fails with %v, expected %s", err, expected)
		}
	}
}

// FuzzRemoteEvidence gives two witnesses' keys and their forwarders to the fuzzer.
func FuzzRemoteEvidence(f *testing.F) {
	for _, bound := range []int64{math.MinInt64, int64(startTime.Add(1600 * time.Millisecond)), math.MaxInt64} {
		encoded, _ := (&wire.Evidence{
			MaxAgeNanos: 5, Observation: &wire.Observation{EarliestUnixNanos: bound, LatestUnixNanos: bound},
		}).MarshalVT()
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		c, node := newServingCluster(t)
		now := c.readClocks(node)
		for _, falseticker := range c.nodes[1:3] {
			signed := &wire.Evidence{}
			if signed.UnmarshalVT(encoded) != nil {
				return
			}
			if observation := signed.GetObservation(); observation != nil {
				observation.ClusterId, observation.Node = "test", falseticker.name
				observation.Signature = signWithHash([]byte(falseticker.name), evidence.EncodeSignedFields(observation))
			}
			node.tracker.ObserveRemote(falseticker.name, signed, node.round+1, now, now)
		}
		c.updateEstimate(node)
		c.requireReason("", node)
		c.appendRecord(node)
	})
}

func BenchmarkGetEstimate(b *testing.B) {
	c, node := newServingCluster(b)
	now := c.readClocks(node)
	for b.Loop() {
		node.tracker.GetEstimate(now, c.floor)
	}
}

func BenchmarkGetInterval(b *testing.B) {
	c, node := newServingCluster(b)
	now := c.readClocks(node)
	for b.Loop() {
		_, _ = node.estimate.GetInterval(now, 0, c.floor)
	}
}
