package scim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/wire"
)

func TestProviderCanPushRightAfterADataLoss(t *testing.T) {
	f := newFixture(t)
	f.applyEntry(&wire.LogEntry{ColdStart: &wire.ColdStart{
		Members: []*wire.Member{{RaftId: 2, Node: "a1", Role: wire.Member_VOTER}}, DataLoss: true,
	}})
	f.elapsed = time.Second
	f.patchResource(f.alice, renameFormat, "alice.smith")
	f.expectSuspension("alice", true)
}
