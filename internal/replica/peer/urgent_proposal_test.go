package peer

import (
	"log/slog"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
)

func TestUrgentProposalsDisplaceNoLeaseMessage(t *testing.T) {
	const proposalCount, controlCount = 3000, 100
	r := &remote{control: newQueue(maxControlSize), replication: newQueue(maxReplicationSize)}
	r.control.connected, r.replication.connected = true, true
	transport := &Transport{remotes: map[string]*remote{"b": r}, options: Options{Logger: slog.New(slog.DiscardHandler)}}
	proposal := &wire.Proposal{Caller: &wire.Caller{Groups: []string{strings.Repeat("g", 8<<10)}}}
	for range proposalCount {
		transport.Send("b", &wire.Envelope{Urgent: true, Body: &wire.Envelope_Proposal{Proposal: proposal}})
	}
	for sequence := range uint64(controlCount) {
		transport.Send("b", newControlMessage(sequence))
	}
	testutil.RequireEqual(t, "the first control message", r.control.messages[0].envelope.GetProposal(), proposal)
	testutil.RequireEqual(t, "the last one", r.control.messages[len(r.control.messages)-1].envelope.FromIncarnation, controlCount-1)
	testutil.RequireEqual(t, "the queued messages", len(r.control.messages)+len(r.replication.messages), proposalCount+controlCount)
}
