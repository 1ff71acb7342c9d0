package cluster_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/writes/cluster"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

func TestMembershipChangeNeedsTheCurrentIndex(t *testing.T) {
	f := statetest.NewFixture(t)
	original := f.Machine.GetSummary().Membership
	members := []*wire.Member{{RaftId: 2, Node: "a1", Role: wire.Member_LEARNER}}
	f.ApplyEntry(&wire.LogEntry{MembershipChange: &wire.MembershipChange{PreviousIndex: original.Index + 1, Members: members}})
	testutil.RequireEqual(t, "membership", f.Machine.GetSummary().Membership, original)

	index := f.ApplyEntry(
		&wire.LogEntry{MembershipChange: &wire.MembershipChange{PreviousIndex: original.Index, Members: members}},
	).Summary.Index
	f.ReopenMachine(state.Options{})
	statetest.RequireSameMessage(t, f.Machine.GetSummary().Membership, &wire.Membership{Index: index, Members: members})
}

func TestLaterColdStartReplacesOnlyTheMembers(t *testing.T) {
	f := statetest.NewFixture(t)
	members := []*wire.Member{{RaftId: 7, Node: "a1", Role: wire.Member_VOTER}}
	summary := f.ApplyEntry(&wire.LogEntry{ColdStart: &wire.ColdStart{Members: members, Admins: []string{"unprivileged"}}}).Summary
	statetest.RequireSameMessage(t, summary.Membership, &wire.Membership{Index: summary.Index, Members: members})
	testutil.RequireEqual(t, "node count", len(summary.Nodes), 3)
	testutil.RequireEqual(
		t,
		"the second entry added an admin",
		summary.Access.IsAuthorized(statetest.NewCaller("unprivileged"), access.AddRole, access.Cluster),
		false,
	)
	testutil.RequireEqual(t, "GrantsSuspended", summary.GrantsSuspended, false)
}

func TestPutNode(t *testing.T) {
	modifyVoter := func(modify func(*pb.Node)) *pb.Node {
		node := statetest.NewNode("a1", true, 1)
		modify(node)
		return node
	}
	const refused, invalid = apierror.FailedPrecondition, apierror.InvalidArgument
	for _, test := range []struct {
		name   string
		node   *pb.Node
		reason string
	}{
		{"add a check replica", statetest.NewNode("d1", false, 9), statetest.Succeeded},
		{"move a voter", modifyVoter(func(n *pb.Node) { n.PeerAddress = "other:1" }), statetest.Succeeded},
		{"rotate a key", modifyVoter(func(n *pb.Node) { n.PeerKeys = append(n.PeerKeys, make([]byte, 32)) }), statetest.Succeeded},
		{"add a voter", statetest.NewNode("d1", true, 9), refused},
		{"promote", statetest.NewNode("c9", true, 3), refused},
		{"demote", statetest.NewNode("a1", false, 1), refused},
		{"take another node's key", modifyVoter(func(n *pb.Node) { n.WitnessKeys = statetest.NewNode("b1", true, 2).PeerKeys }), refused},
		{"no node", nil, invalid},
		{"no port", modifyVoter(func(n *pb.Node) { n.GrpcAddress = "host" }), invalid},
		{"no key", modifyVoter(func(n *pb.Node) { n.WitnessKeys = nil }), invalid},
		{"short key", modifyVoter(func(n *pb.Node) { n.PeerKeys = [][]byte{{1}} }), invalid},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := statetest.NewFixture(t)
			before := f.Machine.GetSummary().Nodes
			f.ExpectWrite("admin", f.NewPutNode(test.node), test.reason)
			statetest.RequireSameMessage(t, &pb.TrustRecord{Nodes: before}, &pb.TrustRecord{Nodes: statetest.NewFirstEntry().ColdStart.Nodes})
			if test.reason == statetest.Succeeded {
				f.ReopenMachine(state.Options{})
				nodes := f.Machine.GetSummary().Nodes
				statetest.RequireSameMessage(t, nodes[cluster.FindNodeIndex(nodes, test.node.Name)], test.node)
			}
		})
	}
}

func TestRemoveNode(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ExpectWrite("admin", f.NewRemoveNode("a1"), apierror.FailedPrecondition, "voter")
	f.ExpectWrite("admin", f.NewRemoveNode("c9"), statetest.Succeeded)
	f.ReopenMachine(state.Options{})
	f.ExpectWrite("admin", f.NewRemoveNode("c9"), apierror.NotFound)
}

func TestOutdatedUpdateUndoesNoReplacementOrRemoval(t *testing.T) {
	f := statetest.NewFixture(t)
	expectUpdate := func(node *pb.Node, expectedReason string) {
		t.Helper()
		write := f.NewPutNode(node)
		write.GetPutNode().ExpectedNode = node
		f.ExpectWrite("admin", write, expectedReason)
	}
	original, replacement := statetest.NewNode("a1", true, 1), statetest.NewNode("a1", true, 9)
	expectUpdate(original, statetest.Succeeded)
	f.ExpectWrite("admin", f.NewPutNode(replacement), statetest.Succeeded)
	expectUpdate(original, apierror.FailedPrecondition)
	expectUpdate(replacement, statetest.Succeeded)
	f.ExpectWrite("admin", f.NewRemoveNode("c9"), statetest.Succeeded)
	expectUpdate(statetest.NewNode("c9", false, 3), apierror.FailedPrecondition)
}

// The write of a command that read the entry before another change arrives after it.
func TestDelayedUpdateUndoesNoRetirementOrMove(t *testing.T) {
	newRotatingNode := func() *pb.Node {
		node := statetest.NewNode("a1", true, 1)
		node.PeerKeys = append([][]byte{make([]byte, 32)}, node.PeerKeys...)
		return node
	}
	moved := newRotatingNode()
	moved.PeerAddress = "moved:1"
	for name, changed := range map[string]*pb.Node{"retire-keys": statetest.NewNode("a1", true, 1), "move": moved} {
		t.Run(name, func(t *testing.T) {
			f := statetest.NewFixture(t)
			f.ExpectWrite("admin", f.NewPutNode(newRotatingNode()), statetest.Succeeded)
			first, delayed := f.NewPutNode(changed), f.NewPutNode(newRotatingNode())
			first.GetPutNode().ExpectedNode, delayed.GetPutNode().ExpectedNode = newRotatingNode(), newRotatingNode()
			f.ExpectWrite("admin", first, statetest.Succeeded)
			f.ExpectWrite("admin", delayed, apierror.FailedPrecondition)
			// The retry of the first command has read the entry again.
			first.GetPutNode().ExpectedNode = changed
			f.ExpectWrite("admin", first, statetest.Succeeded)
		})
	}
}

func TestDelayedAdditionUndoesNoReplacement(t *testing.T) {
	f := statetest.NewFixture(t)
	first, delayed := f.NewPutNode(statetest.NewNode("r1", false, 8)), f.NewPutNode(statetest.NewNode("r1", false, 8))
	first.GetPutNode().ExpectedNode, delayed.GetPutNode().ExpectedNode = &pb.Node{}, &pb.Node{}
	f.ExpectWrite("admin", first, statetest.Succeeded)
	f.ExpectWrite("admin", f.NewPutNode(statetest.NewNode("r1", false, 9)), statetest.Succeeded)
	f.ExpectWrite("admin", delayed, apierror.FailedPrecondition)
	f.ExpectWrite("admin", first, statetest.Succeeded)
}

func TestNodeChangeIsRetriedAfterTheFormatHasRisen(t *testing.T) {
	f := statetest.NewFixture(t)
	write := f.NewPutNode(statetest.NewNode("a1", true, 9))
	f.ExpectWrite("admin", write, statetest.Succeeded)
	write.GetPutNode().ExpectedNode = statetest.NewNode("a1", true, 1)
	f.ExpectWrite("admin", write, statetest.Succeeded)
}

func TestDelayedAdditionOrRemovalUndoesNoLaterOne(t *testing.T) {
	for name, setsGeneration := range map[string]bool{"by its generation": true, "by the time of its operation ID": false} {
		t.Run(name, func(t *testing.T) {
			f := statetest.NewFixture(t)
			f.ExpectWrite("admin", f.NewPutNode(statetest.NewNode("a1", true, 19)), statetest.Succeeded)
			removal, addition := f.NewRemoveNode("c9"), f.NewPutNode(statetest.NewNode("r1", false, 20))
			unrelated := f.NewPutNode(statetest.NewNode("b1", true, 21))
			if generation := f.Machine.GetSummary().Trust.Generation; setsGeneration {
				removal.GetRemoveNode().ExpectedGeneration = generation
				addition.GetPutNode().ExpectedGeneration, unrelated.GetPutNode().ExpectedGeneration = generation, generation
			} else {
				f.AdvanceTime(time.Second)
			}
			for _, later := range []*pb.Node{statetest.NewNode("c9", false, 22), statetest.NewNode("r1", false, 23)} {
				f.ExpectWrite("admin", f.NewPutNode(later), statetest.Succeeded)
			}
			f.ExpectWrite("admin", f.NewRemoveNode("r1"), statetest.Succeeded)
			f.ReopenMachine(state.Options{})
			f.ExpectWrite("admin", removal, apierror.FailedPrecondition, "expected_generation")
			f.ExpectWrite("admin", addition, apierror.FailedPrecondition, "expected_generation")
			f.ExpectWrite("admin", unrelated, statetest.Succeeded)
		})
	}
}

func TestTrustRecordHasNoGenerationInFormat4(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format4)
	delayed := f.NewRemoveNode("c9")
	f.AdvanceTime(time.Second)
	f.ExpectWrite("admin", f.NewPutNode(statetest.NewNode("c9", false, 22)), statetest.Succeeded)
	f.ExpectRefusal("admin", apierror.FailedPrecondition, `remove_node {name: "c9" server_keys {}}`)
	f.ExpectWrite("admin", delayed, statetest.Succeeded)
	f.ExpectWrite("admin", f.NewRetireAuthority("old"), statetest.Succeeded)
	f.LoseData()
	summary := f.Machine.GetSummary()
	statetest.RequireSameMessage(t, summary.Trust, &pb.TrustRecord{Nodes: summary.Nodes})
}

func TestRemovedAuthorityIsRefusedUntilAMajorityHasItAgain(t *testing.T) {
	f, partner := statetest.NewFixture(t), statetest.NewIssuedCaller("admin", "partner")
	reportAuthorities := func(voter string, keys ...[]byte) {
		write := f.ParseWrite(`report_node_keys {node: %q server_key: "%032s"}`, voter, voter)
		write.GetReportNodeKeys().AuthorityKeys = keys
		f.ExpectWrite("admin", write, statetest.Succeeded)
	}
	for _, keys := range [][][]byte{partner.IssuerKeyFingerprints, nil} {
		reportAuthorities("a1", keys...)
		f.ExpectWriteBy(partner, f.NewGrant("x", time.Hour), statetest.Succeeded)
		reportAuthorities("b1", keys...)
	}
	f.ExpectWriteBy(partner, f.NewGrant("x", time.Hour), apierror.Unauthenticated, "removed its authority")
	reportAuthorities("a1", partner.IssuerKeyFingerprints...)
	f.ReopenMachine(state.Options{})
	f.ExpectWriteBy(partner, f.NewGrant("x", time.Hour), apierror.Unauthenticated, "removed its authority")
	f.ExpectWriteBy(statetest.NewIssuedCaller("admin", "partner", "root"), f.NewGrant("x", time.Hour), statetest.Succeeded)
	reportAuthorities("b1", partner.IssuerKeyFingerprints...)
	f.ExpectWriteBy(partner, f.NewGrant("x", time.Hour), statetest.Succeeded)
}

func TestPromotionAddsNoVoteForARemovedAuthority(t *testing.T) {
	for format, expected := range map[migration.Format]string{
		migration.Format5: statetest.Succeeded, migration.Format6: apierror.Unauthenticated,
	} {
		f, partner := statetest.NewFixture(t), statetest.NewIssuedCaller("admin", "partner")
		voters, entry := []string{"a1", "a2", "b1", "b2", "c1", "c2"}, statetest.NewFirstEntry()
		entry.ClusterFormat, entry.ColdStart.Nodes = uint32(format), nil
		for index, name := range voters {
			entry.ColdStart.Nodes = append(entry.ColdStart.Nodes, statetest.NewNode(name, name != "c2", byte(index+1)))
		}
		f.Store = statetest.OpenStore(t, memorykv.NewVolume())
		f.ReopenMachine(state.Options{})
		f.ApplyEntry(entry)
		reportAuthorities := func(reporters []string, keys ...[]byte) {
			for _, voter := range reporters {
				write := f.ParseWrite(`report_node_keys {node: %q server_key: "%032s"}`, voter, voter)
				write.GetReportNodeKeys().AuthorityKeys = keys
				f.ExpectWrite("admin", write, statetest.Succeeded)
			}
		}
		reportAuthorities(voters, partner.IssuerKeyFingerprints...)
		reportAuthorities(voters[:3])
		f.ExpectWrite("admin", f.NewPutNode(statetest.NewNode("c2", true, 6)), statetest.Succeeded)
		// The voter b1 is restored with its old file.
		reportAuthorities(voters[2:], partner.IssuerKeyFingerprints...)
		f.ExpectWriteBy(partner, f.NewGrant("x", time.Hour), expected)
	}
}

func TestReportOfAReplacedMachineIsRefused(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ExpectWrite("admin", f.NewPutNode(statetest.NewNode("b1", true, 21)), statetest.Succeeded)
	f.ExpectRefusal("admin", apierror.FailedPrecondition, `report_node_keys {node: "b1" server_key: "%032d"}`, 0)
	f.RunWrite("admin", `report_node_keys {node: "b1" expected_generation: 1 server_key: "%032d"}`, 0)
}

func TestDataLossKeepsTheRetirementsOfANewerRecord(t *testing.T) {
	f, lost := statetest.NewFixture(t), statetest.NewFixture(t)
	lost.ExpectWrite("admin", lost.NewRetireAuthority("old"), statetest.Succeeded)
	entry := statetest.NewDataLossEntry()
	entry.ColdStart.TrustRecord = lost.Machine.GetSummary().Trust
	f.ApplyEntry(entry)
	isRetired := f.Machine.GetSummary().Access.IsAnyAuthorityRetired(statetest.NewIssuedCaller("admin", "old").IssuerKeyFingerprints)
	testutil.RequireEqual(t, "the authority is retired", isRetired, true)
}
