package state

import (
	"cmp"
	"encoding/binary"
	"sort"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/apierror"
	"polaris.example/grantd/internal/audit"
	"polaris.example/grantd/internal/clock"
	"polaris.example/grantd/internal/wire"
)

const (
	defaultAuditAge   = 90 * 24 * time.Hour
	minAuditAge       = time.Hour
	maxAuditAge       = 100 * 365 * 24 * time.Hour
	defaultAuditBytes = 256 << 20
	minAuditBytes     = 1 << 20
	maxAuditBytes     = 1 << 40
)

// auditChain is the position and the bounds of the audit log, which has one
// record for each log entry that executed a write or changed the members.
type auditChain struct {
	lastSequence uint64
	lastHash     []byte
	// totalBytes is the size of all records ever appended: the offset of the next.
	totalBytes uint64
	maxAge     time.Duration
	maxBytes   uint64
	// A record exists if its offset and its floor are at least these. They never
	// decrease, so a longer retention revives no record that a replica has deleted.
	minOffset uint64
	minFloor  clock.Time
	// firstFloor is the first floor above 0. The records before it, such as that
	// of the first cold start, have no time of their own and age from then.
	firstFloor clock.Time
}

func (c *auditChain) encode() *wire.StoredAuditChain {
	return &wire.StoredAuditChain{
		LastSequence: c.lastSequence, LastHash: c.lastHash, TotalBytes: c.totalBytes,
		MaxAgeNanos: int64(c.maxAge), MaxBytes: c.maxBytes, MinOffset: c.minOffset, MinFloorUnixNanos: int64(c.minFloor),
		FirstFloorUnixNanos: int64(c.firstFloor),
	}
}

func decodeAuditChain(stored *wire.StoredAuditChain) auditChain {
	return auditChain{
		lastSequence: stored.GetLastSequence(), lastHash: stored.GetLastHash(), totalBytes: stored.GetTotalBytes(),
		maxAge: cmp.Or(time.Duration(stored.GetMaxAgeNanos()), defaultAuditAge), maxBytes: cmp.Or(stored.GetMaxBytes(), defaultAuditBytes),
		minOffset: stored.GetMinOffset(), minFloor: clock.Time(stored.GetMinFloorUnixNanos()), firstFloor: clock.Time(stored.GetFirstFloorUnixNanos()),
	}
}

func (c *auditChain) advanceRetention(floor clock.Time) {
	c.minOffset = max(c.minOffset, c.totalBytes-min(c.totalBytes, c.maxBytes))
	if c.firstFloor = cmp.Or(c.firstFloor, floor); floor.Add(-c.maxAge) > c.firstFloor {
		c.minFloor = max(c.minFloor, floor.Add(-c.maxAge))
	}
}

func (c *auditChain) isRetained(position auditPosition) bool {
	return position.offset >= c.minOffset && position.floor >= c.minFloor
}

// auditPosition is the key of a record. All three fields ascend along the chain,
// so a binary search by any of them decodes no record.
type auditPosition struct {
	sequence uint64
	floor    clock.Time
	offset   uint64
}

func newAuditPrefix(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixAudit}, sequence)
}

func (p auditPosition) toKey() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(newAuditPrefix(p.sequence), uint64(p.floor)), p.offset)
}

func parseAuditKey(key []byte) auditPosition {
	return auditPosition{binary.BigEndian.Uint64(key[1:]), clock.Time(binary.BigEndian.Uint64(key[9:])), binary.BigEndian.Uint64(key[17:])}
}

// findAuditPosition reports false for a record that is not retained.
func (v *view) findAuditPosition(sequence uint64) (position auditPosition, isRetained bool) {
	v.scanPrefix(newAuditPrefix(sequence), func(key, _ []byte) bool {
		position = parseAuditKey(key)
		isRetained = v.summary.audit.isRetained(position)
		return false
	})
	return position, isRetained
}

// findAuditSequence returns the first retained record whose floor is at least
// minFloor, or the sequence of the next record if there is none.
func (v *view) findAuditSequence(minFloor clock.Time) uint64 {
	return 1 + uint64(sort.Search(int(v.summary.audit.lastSequence), func(precedingCount int) bool {
		position, isRetained := v.findAuditPosition(uint64(precedingCount) + 1)
		return isRetained && position.floor >= minFloor
	}))
}

// newChange returns what can be audited about op whether or not it is permitted.
func newChange(op operation) *pb.Change {
	change := &pb.Change{}
	if named, hasSubject := op.(interface{ GetSubject() string }); hasSubject {
		change.Subject = named.GetSubject()
	}
	if named, hasResource := op.(interface{ GetResource() string }); hasResource {
		change.Resource = named.GetResource()
	}
	return change
}

// auditWrite adds the write that has just been executed to the entry's record.
func (e *execution) auditWrite(write *pb.Write) {
	if e.call == nil {
		e.call = &pb.AuditCall{Caller: &pb.AuditCaller{
			Subject: e.caller.GetSubject(), Groups: e.caller.GetGroups(), CertificateSerial: e.caller.GetCertificateSerial(),
		}}
		e.calls = append(e.calls, e.call)
	}
	refusal := e.outcome.GetError()
	if refusal != nil {
		// The ID of a refused request names nothing.
		e.change.Kind = pb.Change_KIND_UNSPECIFIED
		if write.GetRequestAccess() != nil {
			e.change.RequestId = ""
		}
	}
	e.call.Events = append(e.call.Events, &pb.AuditEvent{Write: write, ErrorReason: refusal.GetReason(), ErrorMessage: refusal.GetMessage(), Change: e.change})
}

// appendAuditRecord ends an entry. isFirstStart is true if the state before it had no members.
func (e *execution) appendAuditRecord(data *wire.LogEntry, isFirstStart bool) {
	chain := &e.summary.audit
	defer chain.advanceRetention(e.summary.Floor)
	hasNewMembers := e.summary.Membership.GetIndex() == e.summary.Index
	if len(e.calls) == 0 && !hasNewMembers {
		return
	}
	record := &pb.AuditRecord{
		Sequence: chain.lastSequence + 1, PreviousHash: chain.lastHash, Index: e.summary.Index, TimeFloor: e.summary.Floor.ToProto(), Calls: e.calls,
	}
	if e.clockFailure == nil {
		record.Interval = e.interval.ToProto()
		for _, evidence := range data.GetClock().GetEvidence() {
			record.Evidence = append(record.Evidence, audit.NewEvidence(evidence))
		}
	}
	if coldStart := data.GetColdStart(); coldStart != nil {
		record.ColdStart = &pb.AuditColdStart{DataLoss: coldStart.GetDataLoss(), Restored: len(coldStart.GetMembers()) == 0}
		if isFirstStart {
			record.ColdStart.Admins = coldStart.GetAdmins()
		}
	}
	if hasNewMembers {
		for _, member := range e.summary.Membership.GetMembers() {
			record.Members = append(record.Members, member.GetNode()+"="+strings.ToLower(member.GetRole().String()))
		}
	}
	encoded, err := audit.SealRecord(record)
	e.setError(err)
	e.addChange(change{key: auditPosition{record.Sequence, e.summary.Floor, chain.totalBytes}.toKey(), value: encoded})
	chain.lastSequence, chain.lastHash = record.Sequence, record.Hash
	chain.totalBytes += uint64(len(encoded))
}

func (c *auditChain) getRetention() *pb.AuditRetention {
	return &pb.AuditRetention{MaxAge: durationpb.New(c.maxAge), MaxBytes: c.maxBytes}
}

type setAuditRetentionOperation struct{ *pb.SetAuditRetentionRequest }

func (o setAuditRetentionOperation) validate() *apierror.Error {
	maxAge, maxBytes := o.GetRetention().GetMaxAge(), o.GetRetention().GetMaxBytes()
	if maxAge == nil && maxBytes == 0 {
		return apierror.NewInvalid("retention", "must set max_age, max_bytes or both")
	}
	if maxBytes != 0 && (maxBytes < minAuditBytes || maxBytes > maxAuditBytes) {
		return apierror.NewInvalid("retention.max_bytes", "%d is outside the range %d to %d", maxBytes, minAuditBytes, maxAuditBytes)
	}
	return validateDuration("retention.max_age", maxAge, minAuditAge, maxAuditAge)
}

func (o setAuditRetentionOperation) execute(e *execution) *apierror.Error {
	if refusal := e.summary.Access.requireRole(e.caller, RoleAdmin, "set the audit log's retention"); refusal != nil {
		return refusal
	}
	chain := &e.summary.audit
	chain.maxAge, chain.maxBytes = cmp.Or(o.Retention.MaxAge.AsDuration(), chain.maxAge), cmp.Or(o.Retention.MaxBytes, chain.maxBytes)
	return nil
}
