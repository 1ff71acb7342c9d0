// Package trustsync selects the trust record by which a node knows its peers. It is pure.
//
// A node that has missed a change of addresses or keys may be unable to reach the leader, and must
// not accept a replaced machine while it catches up. It therefore uses the newest record
// of its disk, its configuration file and its peers. journal/decisions/trust-record.md has the reasoning.
package trustsync

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/wire"
)

// Copy is a committed trust record from one source.
type Copy struct {
	Record *pb.TrustRecord
	// Floor, Term and Index are the position of the source's state. They order only the
	// records of generation 0, which cluster format 4 changes without a new generation.
	Floor       model.Time
	Term, Index uint64
}

func (c Copy) isNewerThan(other Copy) bool {
	if c.Record.GetGeneration() > 0 || other.Record.GetGeneration() > 0 {
		return trust.IsNewer(c.Record, other.Record)
	}
	return cmp.Or(cmp.Compare(c.Floor, other.Floor), cmp.Compare(c.Term, other.Term), cmp.Compare(c.Index, other.Index)) > 0
}

// Tracker holds one node's copies of the trust record.
type Tracker struct {
	// applied is the record of the node's own state. It is zero while that state has none that is usable.
	applied Copy
	// adopted is the newest record of the configuration file and the peers.
	adopted Copy
	// adoptedRound is the node's latest lease round when it adopted that record.
	adoptedRound uint64
}

// GetRecord returns the newest known record.
func (t *Tracker) GetRecord() *pb.TrustRecord {
	if t.IsAhead() {
		return t.adopted.Record
	}
	return t.applied.Record
}

// IsAhead reports whether the newest known record is not that of the node's own state.
func (t *Tracker) IsAhead() bool { return t.applied.Record == nil || t.adopted.isNewerThan(t.applied) }

// SetApplied sets the record of the node's own state. A record of generation 0 on a disk that
// is known to be old is not used, because a configuration file without a date can be newer.
func (t *Tracker) SetApplied(applied Copy, isDiskOld bool) {
	if len(applied.Record.GetNodes()) == 0 || isDiskOld && applied.Record.GetGeneration() == 0 {
		applied = Copy{}
	}
	// A transfer can replace the state by an older one.
	if trust.IsNewer(t.applied.Record, applied.Record) {
		t.Adopt(t.applied, t.adoptedRound)
	}
	t.applied = applied
}

// Adopt keeps received if it is the newest so far, and reports whether it is. sentRound is the node's latest lease round.
func (t *Tracker) Adopt(received Copy, sentRound uint64) bool {
	if len(received.Record.GetNodes()) == 0 || t.adopted.Record != nil && !received.isNewerThan(t.adopted) {
		return false
	}
	t.adopted, t.adoptedRound = received, sentRound
	return true
}

// ConfirmApplied declares that the node has applied every write that was acknowledged before its lease round confirmedRound.
// It discards a newer record that the node adopted before that round, which therefore belongs to a lost history.
func (t *Tracker) ConfirmApplied(confirmedRound uint64) {
	if t.applied.Record != nil && confirmedRound > t.adoptedRound && t.IsAhead() {
		t.adopted = t.applied
	}
}

// AttachRecord adds the newest known record to status. It uses the fields of version 0.4.0 for generation 0.
func (t *Tracker) AttachRecord(status *wire.RecoveryStatus) {
	status.NodesIndex, status.NodesTerm = t.applied.Index, t.applied.Term
	if newest := t.GetRecord(); newest.GetGeneration() > 0 {
		status.TrustRecord = newest
		return
	}
	status.Nodes = t.applied.Record.GetNodes()
	if t.adopted.Floor > t.applied.Floor && t.adopted.Index == 0 {
		status.SyncedNodes = &wire.SyncedNodes{Nodes: t.adopted.Record.Nodes, FloorUnixNanos: int64(t.adopted.Floor)}
	}
}

// ListCopies returns the records that AttachRecord has added to status.
func ListCopies(status *wire.RecoveryStatus) (copies []Copy) {
	if record := status.GetTrustRecord(); record != nil {
		copies = append(copies, Copy{Record: record})
	}
	if nodes := status.GetNodes(); len(nodes) > 0 {
		floor := model.Time(status.GetEvidence().GetFloorUnixNanos())
		copies = append(copies, Copy{Record: &pb.TrustRecord{Nodes: nodes}, Floor: floor, Term: status.NodesTerm, Index: status.NodesIndex})
	}
	if synced := status.GetSyncedNodes(); synced != nil {
		copies = append(copies, Copy{Record: &pb.TrustRecord{Nodes: synced.Nodes}, Floor: model.Time(synced.FloorUnixNanos)})
	}
	return copies
}

// AttachToDataLoss lets the cold start of a data loss continue from a record that is newer than the founder's state.
func (t *Tracker) AttachToDataLoss(coldStart *wire.ColdStart) {
	switch {
	case !t.IsAhead():
	case t.adopted.Record.GetGeneration() > 0:
		coldStart.TrustRecord = t.adopted.Record
	case t.adopted.Floor > 0:
		coldStart.Nodes, coldStart.NodesAsOfUnixNanos = t.adopted.Record.Nodes, int64(t.adopted.Floor)
	}
}
