package trustsync

import (
	"math/rand/v2"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
)

func newMachine(key byte) *pb.Node { return &pb.Node{Name: "c1", PeerKeys: [][]byte{{key}}} }

// An operator repeats the command at one node. Another node receives any of that node's messages, in any order.
func TestLastOfRepeatedReplacementsPrevailsInAnyOrderOfDelivery(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		record := &pb.TrustRecord{Generation: seed % 2, Nodes: []*pb.Node{newMachine(100)}}
		var holder, receiver Replacements
		var messages []*wire.StagedNode
		for _, key := range random.Perm(4) {
			replacedKey := GetNewestPeerKey(holder.ListNodes(record)[0])
			holder.Add(record, &wire.StagedNode{Node: newMachine(byte(key)), ReplacedPeerKey: replacedKey, ExpectedGeneration: record.Generation})
			testutil.RequireEqual(t, "the holder's key", GetNewestPeerKey(holder.ListNodes(record)[0])[0], byte(key))
			messages = append(messages, holder.ListMessages(record)...)
		}
		deliverDelayed := func() {
			for _, index := range random.Perm(len(messages))[:random.IntN(len(messages))] {
				receiver.Add(record, messages[index])
			}
		}
		deliverDelayed()
		for range 2 {
			for _, message := range holder.ListMessages(record) {
				receiver.Add(record, message)
			}
		}
		deliverDelayed()
		testutil.RequireEqual(t, "the receiver's entry", receiver.ListNodes(record)[0], holder.ListNodes(record)[0])
	}
}
