// Package trust has the rules of the trust record, the one versioned value that holds a cluster's nodes,
// their keys and the states of its certificate authorities. It is pure.
//
// A record is immutable once it is shared. To change it, call BeginGeneration and pass the
// result to the other functions. journal/decisions/trust-record.md has the reasoning.
package trust

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// Version orders trust records. The epoch takes precedence, because a history
// that a data loss abandoned can have a higher generation.
type Version struct{ Epoch, Generation uint64 }

// GetVersion returns the zero Version for nil, and for the node list of cluster format 4.
func GetVersion(record *pb.TrustRecord) Version {
	return Version{record.GetEpoch(), record.GetGeneration()}
}

// Compare returns a positive number if v is newer than other, and a negative one if it is older.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.Epoch, other.Epoch), cmp.Compare(v.Generation, other.Generation))
}

// IsNewer reports whether record has a higher version than other. Either may be nil.
func IsNewer(record, other *pb.TrustRecord) bool {
	return GetVersion(record).Compare(GetVersion(other)) > 0
}

// BeginGeneration returns a copy of record with the next generation.
func BeginGeneration(record *pb.TrustRecord) *pb.TrustRecord {
	next := proto.CloneOf(record)
	next.Generation++
	return next
}

// StartEpoch raises the epoch of next to at least minEpoch. It discards the times of the
// changes, because a restore can lower the floor, and a data loss closes the earlier operation IDs.
func StartEpoch(next *pb.TrustRecord, minEpoch uint64) {
	next.Epoch = max(next.Epoch+1, minEpoch)
	revisions := []*pb.TrustRecord_Revision{next.LastRemoval}
	for _, machine := range next.Machines {
		revisions = append(revisions, machine.LastChange)
	}
	for _, revision := range revisions {
		if revision != nil {
			revision.TimeFloor = nil
		}
	}
}

// ContainsKey reports whether key is an element of keys.
func ContainsKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(key, other) })
}

// FindNode returns the entry of the node called name, or nil.
func FindNode(record *pb.TrustRecord, name string) *pb.Node {
	return findElement(record.GetNodes(), func(node *pb.Node) bool { return node.GetName() == name })
}

// FindMachine returns nil if the node called name is absent, or is unchanged since generation 0 and has no server key.
func FindMachine(record *pb.TrustRecord, name string) *pb.TrustRecord_Machine {
	return findElement(record.GetMachines(), func(machine *pb.TrustRecord_Machine) bool { return machine.GetNode() == name })
}

func findElement[T any](elements []*T, isMatch func(*T) bool) *T {
	if index := slices.IndexFunc(elements, isMatch); index >= 0 {
		return elements[index]
	}
	return nil
}

func findOrAddMachine(next *pb.TrustRecord, name string) *pb.TrustRecord_Machine {
	machine := FindMachine(next, name)
	if machine == nil {
		machine = &pb.TrustRecord_Machine{Node: name}
		next.Machines = append(next.Machines, machine)
	}
	return machine
}

// GetLastChange returns the last revision that can have changed the entry of name, or nil.
// For an absent name that is the last removal of any node, because the record keeps no removed names.
func GetLastChange(record *pb.TrustRecord, name string) *pb.TrustRecord_Revision {
	if FindNode(record, name) == nil {
		return record.GetLastRemoval()
	}
	return FindMachine(record, name).GetLastChange()
}

// SharesPeerKey reports whether two entries describe one machine. Either may be nil.
func SharesPeerKey(node, other *pb.Node) bool {
	return slices.ContainsFunc(node.GetPeerKeys(), func(key []byte) bool { return ContainsKey(other.GetPeerKeys(), key) })
}

// SetNodes replaces the nodes of next at the time floor, and records which entries that changes.
func SetNodes(next *pb.TrustRecord, nodes []*pb.Node, floor model.Time) {
	revision := &pb.TrustRecord_Revision{Generation: next.Generation, TimeFloor: floor.ToProto()}
	previous := &pb.TrustRecord{Nodes: next.Nodes}
	next.Nodes = nodes
	for _, node := range nodes {
		previousNode := FindNode(previous, node.Name)
		if proto.Equal(node, previousNode) {
			continue
		}
		machine := findOrAddMachine(next, node.Name)
		machine.LastChange = revision
		if !SharesPeerKey(node, previousNode) {
			machine.AdmissionGeneration = next.Generation
		}
	}
	if slices.ContainsFunc(previous.Nodes, func(node *pb.Node) bool { return FindNode(next, node.Name) == nil }) {
		next.LastRemoval = revision
		next.Machines = slices.DeleteFunc(next.Machines, func(m *pb.TrustRecord_Machine) bool { return FindNode(next, m.Node) == nil })
	}
}

// ApplyReport records the keys that a node has found in its files, at the time floor. It reports whether that has changed next.
// keepsRemovals and keepsRetired are whether the cluster format has the rules PromotionKeepsAuthorityRemovals and RetirementsAreKept.
func ApplyReport(
	next *pb.TrustRecord, report *pb.ReportNodeKeysRequest, floor model.Time, keepsRemovals, keepsRetired bool,
) (isChanged bool) {
	previous := proto.CloneOf(next)
	AddServerKey(next, report.GetNode(), report.GetServerKey())
	if FindNode(next, report.GetNode()).GetVoter() {
		setVoterAuthorities(next, report.GetNode(), report.GetAuthorityKeys(), keepsRemovals)
		raiseAuthorityExpiries(next, report)
		evictRefusedAuthorities(next, floor, keepsRetired)
	}
	return !proto.Equal(previous, next)
}
