package protocol

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/trustsync"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// trustInterval is how often a node sends its trust record to the peers that have an older one, and its pending replacements to the leader.
const trustInterval = 500 / clock.MillisecondsPerTick

// trustDriver connects package trustsync to a Node. It alone sets Node.nodes.
type trustDriver struct {
	node         *Node
	records      trustsync.Tracker
	replacements trustsync.Replacements
	// savedMessages are the pending replacements that saveMessages has got last.
	savedMessages []*wire.StagedNode
	saveMessages  func([]*wire.StagedNode)
	// peerVersions has the version in each peer's last heartbeat within this trustInterval.
	peerVersions map[string]trust.Version
	// isCommitting is true while the write of a replacement has no result.
	isCommitting bool
	// minOperationTime is the timestamp that the latest refusal of that write required of an operation ID, or 0.
	minOperationTime model.Time
}

func newTrustDriver(n *Node, options NodeOptions) *trustDriver {
	d := &trustDriver{node: n, peerVersions: map[string]trust.Version{}}
	d.savedMessages, d.saveMessages = options.StagedNodes, options.SaveStagedNodes
	d.records.Adopt(trustsync.Copy{Record: &pb.TrustRecord{Nodes: n.config.Nodes}, Floor: max(0, model.NewTime(n.config.NodesAsOf))}, 0)
	d.records.Adopt(trustsync.Copy{Record: n.config.TrustRecord}, 0)
	for _, staged := range options.StagedNodes {
		d.replacements.Add(d.records.GetRecord(), staged)
	}
	return d
}

// AdoptTrustRecord makes the node use record, which must have been committed, if it is the newest that the node knows.
func (n *Node) AdoptTrustRecord(record *pb.TrustRecord) {
	n.trust.adoptCopy(trustsync.Copy{Record: record})
}

func (d *trustDriver) adoptCopy(received trustsync.Copy) {
	if d.records.Adopt(received, d.node.sentRound) {
		d.updateNodes()
	}
}

// completeStatus adds the newest record and the pending replacements to status.
func (d *trustDriver) completeStatus(status *wire.RecoveryStatus) {
	d.records.AttachRecord(status)
	status.StagedNodes = d.replacements.ListMessages(d.records.GetRecord())
}

// observeStatus adopts what completeStatus has added to the status of the node from.
func (d *trustDriver) observeStatus(from string, status *wire.RecoveryStatus) {
	n := d.node
	// A cold start can commit a move of its founder that the machine has not made. This node must still fetch the state from it.
	isFounder := n.member == nil && status.Current && status.NodesIndex == status.Membership.GetIndex()
	for _, received := range trustsync.ListCopies(status) {
		if !isFounder || proto.Equal(trust.FindNode(received.Record, from), membership.FindNode(n.nodes, from)) {
			d.adoptCopy(received)
		}
	}
	d.addReplacements(status.StagedNodes...)
}

// completeDataLoss adds the newest record to the log entry that founds the cluster after a data loss.
func (d *trustDriver) completeDataLoss(entry *wire.LogEntry) {
	n := d.node
	d.records.AttachToDataLoss(entry.ColdStart)
	// A record shows that the lost history had reached format 5, so the entry need not wait for the check replicas.
	lacksFormat5 := func(voter string) bool { return n.getSupportedFormat(voter) < migration.Format5 }
	if entry.ColdStart.TrustRecord != nil && n.summary.GetClusterFormat() < migration.Format5 &&
		!slices.ContainsFunc(membership.ListVoterNames(n.nodes), lacksFormat5) {
		entry.ClusterFormat = max(entry.ClusterFormat, uint32(migration.Format5))
	}
}

func (d *trustDriver) getVersion() trust.Version { return trust.GetVersion(d.records.GetRecord()) }

func (d *trustDriver) observeHeartbeat(from string, heartbeat *wire.LinkHeartbeat) {
	d.peerVersions[from] = trust.Version{Epoch: heartbeat.TrustEpoch, Generation: heartbeat.TrustGeneration}
}

func (d *trustDriver) advanceTimers() {
	n := d.node
	if n.tick%trustInterval != 0 || n.member == nil {
		return
	}
	d.updateNodes()
	if n.member.hasQuorum() {
		// A peer that hears a leader sends no probe, and can take long to catch up.
		for _, node := range n.nodes {
			if version, isHeard := d.peerVersions[node.Name]; isHeard && version.Compare(trust.GetVersion(n.summary.Trust)) < 0 {
				n.queueEnvelope(node.Name, newStatusEnvelope(&wire.RecoveryStatus{TrustRecord: n.summary.Trust}))
			}
		}
	}
	clear(d.peerVersions)
	d.commitReplacement()
}

func newStatusEnvelope(status *wire.RecoveryStatus) *wire.Envelope {
	return &wire.Envelope{Body: &wire.Envelope_RecoveryStatus{RecoveryStatus: status}}
}

// updateNodes passes the nodes of the newest record to the clock tracker, the links and the transport.
func (d *trustDriver) updateNodes() {
	n := d.node
	isDiskOld := n.member == nil && n.disk.GetMetadata().Condition != wire.DiskCondition_DISK_INTACT
	d.records.SetApplied(
		trustsync.Copy{Record: n.summary.Trust, Floor: n.summary.Floor, Term: n.summary.Term, Index: n.summary.Index},
		isDiskOld,
	)
	if m := n.member; m != nil && n.summary.Index >= m.leases.GetReadIndex() {
		d.records.ConfirmApplied(m.leases.GetConfirmedRound())
	}
	d.replacements.RemoveCommitted(n.summary.Trust)
	record := d.records.GetRecord()
	d.saveReplacements(record)
	if nodes := d.replacements.ListNodes(record); !slices.Equal(nodes, n.nodes) {
		d.discardRepliesOfChangedNodes(nodes)
		n.nodes = nodes
		// The tracker gets no pending key, because the audit log must record a witness's key before any of its evidence.
		n.clocks.tracker.SetNodes(record.Nodes)
		n.links.SetNodes(nodes)
		n.environment.SetNodes(nodes)
		n.clocks.invalidateEstimate()
	}
}

// discardRepliesOfChangedNodes keeps the last replies of a replaced or moved machine from counting for its entry in nodes.
func (d *trustDriver) discardRepliesOfChangedNodes(nodes []*pb.Node) {
	for _, previous := range d.node.nodes {
		node := membership.FindNode(nodes, previous.Name)
		isReplaced := len(previous.PeerKeys) > 0 && !trust.ContainsKey(node.GetPeerKeys(), trustsync.GetNewestPeerKey(previous))
		if isReplaced || node.GetPeerAddress() != previous.PeerAddress {
			d.node.peers.GetPeer(previous.Name).ResetPath(d.node.sentRound + 1)
		}
	}
}
