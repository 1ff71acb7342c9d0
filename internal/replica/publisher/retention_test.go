package publisher

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/sublease"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

// writingNode is a Node, and a Stream during whose snapshots that Node applies writeCount writes.
type writingNode struct {
	Node
	Stream
	fixture                   *statetest.Fixture
	writeCount, snapshotCount int
	cursor                    feed.Cursor
}

func (n *writingNode) OfferSublease(bool) *sublease.Offer {
	return &sublease.Offer{Machine: n.fixture.Machine, Summary: n.fixture.Machine.GetSummary()}
}

func (n *writingNode) SendMessage(message []byte) error {
	update := &wire.FeedUpdate{}
	err := update.UnmarshalVT(message)
	if n.cursor = feed.DecodeCursor(update.Cursor); update.StartsSnapshot {
		n.snapshotCount++
		for index := range n.writeCount {
			n.fixture.IssueGrant(fmt.Sprint("user", index), time.Hour)
		}
	}
	return err
}

func TestChangesAreRetainedUntilASnapshotHasCaughtUp(t *testing.T) {
	// The log holds about 15 writes, and its extension is bounded too.
	for writeCount, expectedSnapshotCount := range map[int]int{100: 1, 1000: 2} {
		node := &writingNode{fixture: statetest.NewFixture(t), writeCount: writeCount}
		node.fixture.ReopenMachine(state.Options{FeedLogSize: 4 << 10})
		machine := node.fixture.Machine
		initialCursor := machine.GetSummary().GetCursor()
		subscription, failure := sublease.NewSubscription(statetest.NewCaller("admin"), &wire.FeedRequest{Scope: []string{"**"}})
		testutil.RequireEqual(t, "the refusal", failure, nil)
		subscription.HandleHeartbeat(&wire.FeedHeartbeat{SubleaseRequested: true}, clock.Reading{}, 0)
		s := &subscriber{publisher: New(node), stream: node, subscription: subscription}
		for range 2 {
			s.publisher.offer.Store(node.OfferSublease(false))
			testutil.RequireNoError(t, s.sendUpdates(t.Context()))
		}
		testutil.RequireEqual(t, "the snapshot count", node.snapshotCount, expectedSnapshotCount)
		testutil.RequireEqual(t, "the agent has caught up", node.cursor == machine.GetSummary().GetCursor(), expectedSnapshotCount == 1)
		_, err := machine.GetFeedLog().ReadEntries(initialCursor, machine.GetSummary().Index)
		testutil.RequireEqual(t, "the error for the initial cursor", err, feed.ErrCursorUnknown)
	}
}
