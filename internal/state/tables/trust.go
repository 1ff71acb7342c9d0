package tables

import (
	"bytes"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/state/migration"
)

func (l loader) loadTrustRecord() *pb.TrustRecord {
	record := &pb.TrustRecord{}
	l.getValue(nodesKey, record)
	return record
}

func listRemovedAuthorities(record *pb.TrustRecord) [][]byte {
	return trust.ListAuthorityKeys(record, pb.TrustRecord_Authority_REMOVED)
}

// PutTrustRecord replaces the trust record, and retains record.
func (w ClusterWriter) PutTrustRecord(record *pb.TrustRecord) {
	t := w.transaction
	if removed := listRemovedAuthorities(record); !slices.EqualFunc(removed, listRemovedAuthorities(t.Summary.Trust), bytes.Equal) {
		t.Policy.getMutableAccess().SetRemovedAuthorities(removed)
	}
	t.Summary.Trust, t.Summary.Nodes = record, record.Nodes
	t.putValue(nodesKey, record)
}

// SetNodes replaces the nodes of the trust record, and retains nodes.
func (w ClusterWriter) SetNodes(nodes []*pb.Node) { w.PutTrustRecord(w.NewTrustRecord(nodes)) }

// NewTrustRecord returns the next generation of the trust record, with nodes.
func (w ClusterWriter) NewTrustRecord(nodes []*pb.Node) *pb.TrustRecord {
	t := w.transaction
	next := &pb.TrustRecord{Nodes: nodes}
	// The nodes with which a cluster is founded are generation 0.
	if t.HasRule(migration.TrustRecordHasGenerations) && len(t.Summary.Nodes) > 0 {
		next = trust.BeginGeneration(t.Summary.Trust)
		trust.SetNodes(next, nodes, t.Summary.Floor)
	}
	return next
}
