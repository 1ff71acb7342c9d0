package trust

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
)

const (
	// maxServerKeyCount limits the server keys of one machine. Only short-lived certificates reach it, and the record forgets the oldest.
	maxServerKeyCount = 16
	// MaxRetirementCount limits TrustRecord.Retirements. The record forgets the oldest.
	MaxRetirementCount = 256
	// MaxRetiredKeyCount limits the keys of one retirement.
	MaxRetiredKeyCount = 64
)

// AddServerKey appends keyFingerprint to the server keys of the node called name, unless it is empty, listed or retired.
func AddServerKey(next *pb.TrustRecord, name string, keyFingerprint []byte) {
	if len(keyFingerprint) == 0 || ContainsKey(FindMachine(next, name).GetServerKeys(), keyFingerprint) ||
		IsServerKeyRetired(next, keyFingerprint) || FindNode(next, name) == nil {
		return
	}
	machine := findOrAddMachine(next, name)
	machine.ServerKeys = keepLast(append(machine.ServerKeys, keyFingerprint), maxServerKeyCount)
}

func keepLast[T any](elements []T, count int) []T { return elements[max(0, len(elements)-count):] }

// IsServerKeyRetired reports whether any retirement, signed or not, lists keyFingerprint.
func IsServerKeyRetired(record *pb.TrustRecord, keyFingerprint []byte) bool {
	return slices.ContainsFunc(record.GetRetirements(), func(retirement *pb.ServerKeyRetirement) bool {
		return ContainsKey(retirement.GetKeyFingerprints(), keyFingerprint)
	})
}

// HasRetirement reports whether adding retirement to record would change nothing for a client or a node.
func HasRetirement(record *pb.TrustRecord, retirement *pb.ServerKeyRetirement) bool {
	if len(retirement.GetSignature()) == 0 {
		return !slices.ContainsFunc(retirement.GetKeyFingerprints(), func(key []byte) bool { return !IsServerKeyRetired(record, key) })
	}
	return slices.ContainsFunc(record.GetRetirements(), func(other *pb.ServerKeyRetirement) bool { return proto.Equal(other, retirement) })
}

// RetireServerKeys adds retirements, and removes their keys from the machines and from the earlier retirements without a signature.
func RetireServerKeys(next *pb.TrustRecord, retirements []*pb.ServerKeyRetirement) {
	added := &pb.TrustRecord{Retirements: retirements}
	isRetired := func(key []byte) bool { return IsServerKeyRetired(added, key) }
	for _, machine := range next.Machines {
		machine.ServerKeys = slices.DeleteFunc(machine.ServerKeys, isRetired)
	}
	for _, earlier := range next.Retirements {
		if len(earlier.Signature) == 0 {
			earlier.KeyFingerprints = slices.DeleteFunc(earlier.KeyFingerprints, isRetired)
		}
	}
	isEmpty := func(retirement *pb.ServerKeyRetirement) bool { return len(retirement.KeyFingerprints) == 0 }
	next.Retirements = keepLast(append(slices.DeleteFunc(next.Retirements, isEmpty), retirements...), MaxRetirementCount)
}

// ListUnsignedKeys returns the retired server keys that clients still accept, because no authority has signed their retirement.
func ListUnsignedKeys(record *pb.TrustRecord) (keyFingerprints [][]byte) {
	for _, retirement := range record.GetRetirements() {
		if len(retirement.GetSignature()) == 0 {
			keyFingerprints = append(keyFingerprints, retirement.GetKeyFingerprints()...)
		}
	}
	return keyFingerprints
}

// FormatRetirementStatement returns what the signature of retirement covers.
func FormatRetirementStatement(retirement *pb.ServerKeyRetirement) []byte {
	return fmt.Appendf(nil, "grantd retire server keys 1\n%x", retirement.GetKeyFingerprints())
}
