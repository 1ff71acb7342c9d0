// Package audit defines the audit log outside the cluster: the hash of a record,
// the JSON Lines export and its offline verification.
//
// The chain has no secret. It shows that an export is complete and unchanged up
// to a hash that the verifier trusts, such as one read from the cluster. Witness
// signatures show that the recorded times were attested; they do not cover the writes.
//
// Security records outlive routine ones. Every record therefore also has the hash
// of the last security record before it, and an export may start with security
// records alone. From its first routine record on, it must be complete.
package audit

import (
	"crypto/sha256"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/wire"
)

// SealRecord sets record.Hash. A record has no map fields, so its encoding is the same on every replica.
func SealRecord(record *pb.AuditRecord) error {
	record.Hash = nil
	encoded, err := record.MarshalVT()
	record.Hash = HashRecord(encoded)
	return err
}

// HashRecord returns the hash of a record, given its encoding without one.
func HashRecord(encoded []byte) []byte {
	hash := sha256.Sum256(encoded)
	return hash[:]
}

// IsCascade reports whether change is a revocation that can have ended grants which it does not name.
func IsCascade(change *pb.Change) bool { return change.GetCascades() && isRevocation(change.GetKind()) }

// ListChanges returns the change of event, which can be nil, and then those of the further parts of its bundle.
func ListChanges(event *pb.AuditEvent) []*pb.Change {
	return append([]*pb.Change{event.GetChange()}, event.GetAdditionalChanges()...)
}

// HasChange reports whether isSelected accepts a result of ListChanges for an event of record.
func HasChange(record *pb.AuditRecord, isSelected func(*pb.Change) bool) bool {
	return slices.ContainsFunc(record.Calls, func(call *pb.AuditCall) bool {
		return slices.ContainsFunc(call.Events, func(event *pb.AuditEvent) bool {
			return isSelected(event.GetChange()) || slices.ContainsFunc(event.GetAdditionalChanges(), isSelected)
		})
	})
}

func isRevocation(kind pb.Change_Kind) bool {
	return slices.Contains([]pb.Change_Kind{
		pb.Change_GRANT_REVOKED, pb.Change_SUBJECT_REVOKED, pb.Change_SUBJECT_SUSPENDED, pb.Change_ENTITLEMENT_REVOKED,
		pb.Change_MEMBER_REMOVED, pb.Change_GROUP_DELETED,
	}, kind)
}

// NewEvidence returns the exported form of evidence.
func NewEvidence(evidence *wire.Evidence) *pb.ClockEvidence {
	return FillEvidence(&pb.ClockEvidence{}, evidence)
}

// FillEvidence is NewEvidence in the memory of target.
func FillEvidence(target *pb.ClockEvidence, evidence *wire.Evidence) *pb.ClockEvidence {
	o := evidence.GetObservation()
	*target = pb.ClockEvidence{
		ClusterId: o.GetClusterId(), Node: o.GetNode(), BootId: o.GetBootId(), Sequence: o.GetSequence(), Nonce: o.GetNonce(),
		EarliestUnixNanos: o.GetEarliestUnixNanos(), LatestUnixNanos: o.GetLatestUnixNanos(), CounterNanos: o.GetCounterNanos(),
		Signature: o.GetSignature(), MinAgeNanos: evidence.GetMinAgeNanos(), MaxAgeNanos: evidence.GetMaxAgeNanos(),
	}
	return target
}

func toObservation(e *pb.ClockEvidence) *wire.Observation {
	return &wire.Observation{
		ClusterId: e.GetClusterId(), Node: e.GetNode(), BootId: e.GetBootId(), Sequence: e.GetSequence(), Nonce: e.GetNonce(),
		EarliestUnixNanos: e.GetEarliestUnixNanos(), LatestUnixNanos: e.GetLatestUnixNanos(), CounterNanos: e.GetCounterNanos(),
	}
}

// DescribeWrite returns the name of write's operation, and its reason or justification.
func DescribeWrite(write *pb.Write) (operation, reason string) {
	message := write.ProtoReflect()
	field := message.WhichOneof(message.Descriptor().Oneofs().Get(0))
	if field == nil {
		return "", ""
	}
	if request, hasReason := message.Get(field).Message().Interface().(interface{ GetReason() string }); hasReason {
		return field.TextName(), request.GetReason()
	}
	return field.TextName(), write.GetRequestAccess().GetJustification()
}
