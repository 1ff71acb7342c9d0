package peer

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

func TestProposalsShareADeliveryOnlyWithReceivedMessages(t *testing.T) {
	proposal := &wire.Envelope{Body: &wire.Envelope_Proposal{Proposal: &wire.Proposal{RequestId: 1}}}
	other := &wire.Envelope{Body: &wire.Envelope_Raft{Raft: []byte{1}}}
	var stream []byte
	for _, envelope := range []*wire.Envelope{other, proposal, proposal, other, proposal, proposal, {}, proposal} {
		encoded, err := envelope.MarshalVT()
		testutil.RequireNoError(t, err)
		stream = frame.Append(stream, encoded)
	}
	// The empty envelope is a heartbeat, and the last byte arrives in a read of its own.
	source := io.MultiReader(bytes.NewReader(stream[:len(stream)-1]), bytes.NewReader(stream[len(stream)-1:]))
	var lengths []int
	_ = readEnvelopes(source, maxControlSize, func(envelopes []*wire.Envelope) bool {
		lengths = append(lengths, len(envelopes))
		return true
	})
	testutil.RequireEqual(t, "messages in each delivery", fmt.Sprint(lengths), "[1 3 2 1]")
}
