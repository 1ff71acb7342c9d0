package trust

import (
	"bytes"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

const (
	// MaxServerKeyCount limits the server keys of one machine. The record forgets the oldest, so the commands retire keys before that.
	MaxServerKeyCount = 16
	// MaxRetirementCount limits TrustRecord.Retirements in cluster format 5, which forgets the oldest.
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
	machine.ServerKeys = keepLast(append(machine.ServerKeys, keyFingerprint), MaxServerKeyCount)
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
	return slices.ContainsFunc(
		record.GetRetirements(),
		func(other *pb.ServerKeyRetirement) bool { return includesRetirement(other, retirement) },
	)
}

// includesRetirement reports whether the authority of other has signed retirement too, and listed all keys of other in it.
func includesRetirement(retirement, other *pb.ServerKeyRetirement) bool {
	return len(retirement.GetSignature()) > 0 && bytes.Equal(retirement.GetAuthorityPublicKey(), other.GetAuthorityPublicKey()) &&
		!slices.ContainsFunc(other.GetKeyFingerprints(), func(key []byte) bool { return !ContainsKey(retirement.GetKeyFingerprints(), key) })
}

// RetireServerKeys adds retirements, and removes their keys from the machines and from the earlier retirements without a signature.
// keepsAll is whether the cluster format has the rule RetirementsAreKept.
func RetireServerKeys(next *pb.TrustRecord, retirements []*pb.ServerKeyRetirement, keepsAll bool) {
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
	isRedundant := func(earlier *pb.ServerKeyRetirement) bool {
		return len(earlier.KeyFingerprints) == 0 || keepsAll && HasRetirement(added, earlier)
	}
	if next.Retirements = append(slices.DeleteFunc(next.Retirements, isRedundant), retirements...); !keepsAll {
		next.Retirements = keepLast(next.Retirements, MaxRetirementCount)
	}
}

// MergeEarlierKeys adds to keyFingerprints the keys of as many earlier retirements as one retirement can list. That one then replaces
// them in the record, which thus grows only by the fingerprints. It takes only the retirements for which isMergeable is true.
func MergeEarlierKeys(record *pb.TrustRecord, keyFingerprints [][]byte, isMergeable func(*pb.ServerKeyRetirement) bool) [][]byte {
	for _, earlier := range record.GetRetirements() {
		missing := slices.DeleteFunc(slices.Clone(earlier.KeyFingerprints), func(key []byte) bool { return ContainsKey(keyFingerprints, key) })
		if len(keyFingerprints)+len(missing) <= MaxRetiredKeyCount && isMergeable(earlier) {
			keyFingerprints = slices.Concat(keyFingerprints, missing)
		}
	}
	return keyFingerprints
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
