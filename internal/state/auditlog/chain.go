// Package auditlog is the audit log within the replicated state: the hash chain, the two windows of
// stored records, and searches and exports over those windows and a voter's Archive.
//
// It knows nothing of grants or roles. Package state decides what to record and who may read it.
package auditlog

import (
	"cmp"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// Chain is the position and the bounds of the audit log, which has records
// for each log entry that executed a write or changed the members.
type Chain struct {
	lastSequence               uint64
	lastHash, lastSecurityHash []byte
	// complete has every record. security has a second copy of the security
	// records, which no number of routine writes can evict.
	complete, security window
	// firstFloor is the first floor above 0. The records before it, such as that
	// of the first cold start, have no time of their own and age from then.
	firstFloor model.Time
	// recentObservations is replaced, never modified.
	recentObservations []*wire.StoredRecentObservation
	// refusalUsages is replaced, never modified. It is for the period that ends at refusalPeriodEnd.
	refusalUsages    []*wire.StoredRefusalUsage
	refusalPeriodEnd model.Time
	// LowerFloor has replaced floors of at most maxLoweredFloor in keys by ones of at least minLoweredFloor.
	minLoweredFloor, maxLoweredFloor model.Time
}

// ToStored returns the form of c in the store.
func (c *Chain) ToStored() *wire.StoredAuditChain {
	return &wire.StoredAuditChain{
		LastSequence:              c.lastSequence,
		LastHash:                  c.lastHash,
		LastSecurityHash:          c.lastSecurityHash,
		Complete:                  c.complete.toStored(),
		Security:                  c.security.toStored(),
		FirstFloorUnixNanos:       int64(c.firstFloor),
		RecentObservations:        c.recentObservations,
		RefusalUsages:             c.refusalUsages,
		RefusalPeriodEndUnixNanos: int64(c.refusalPeriodEnd),
		MinLoweredFloorUnixNanos:  int64(c.minLoweredFloor),
		MaxLoweredFloorUnixNanos:  int64(c.maxLoweredFloor),
	}
}

// DecodeChain is the inverse of ToStored. It returns an empty log for nil.
func DecodeChain(stored *wire.StoredAuditChain) Chain {
	return Chain{
		lastSequence: stored.GetLastSequence(), lastHash: stored.GetLastHash(), lastSecurityHash: stored.GetLastSecurityHash(),
		complete:   decodeWindow(stored.GetComplete(), keyspace.PrefixAudit, defaultCompleteBytes),
		security:   decodeWindow(stored.GetSecurity(), keyspace.PrefixSecurityAudit, defaultSecurityBytes),
		firstFloor: model.Time(stored.GetFirstFloorUnixNanos()), recentObservations: stored.GetRecentObservations(),
		refusalUsages: stored.GetRefusalUsages(), refusalPeriodEnd: model.Time(stored.GetRefusalPeriodEndUnixNanos()),
		minLoweredFloor: model.Time(stored.GetMinLoweredFloorUnixNanos()), maxLoweredFloor: model.Time(stored.GetMaxLoweredFloorUnixNanos()),
	}
}

// GetLastHash returns the hash of the newest record, which the caller must not modify.
func (c *Chain) GetLastHash() []byte { return c.lastHash }

// GetLastSequence returns the sequence of the last record, or 0.
func (c *Chain) GetLastSequence() uint64 { return c.lastSequence }

// AppendRecords links, hashes and stores the records of one log entry, and then applies the retention. It modifies records.
func (c *Chain) AppendRecords(writer Writer, records []*pb.AuditRecord, evidence []*wire.Evidence, floor model.Time) {
	for _, record := range records {
		record.Sequence, record.TimeFloor = c.lastSequence+1, floor.ToProto()
		record.PreviousHash, record.PreviousSecurityHash = c.lastHash, c.lastSecurityHash
		for _, element := range evidence {
			record.Evidence = append(record.Evidence, audit.NewEvidence(element))
		}
		record.Hash = audit.HashRecord(writer.EncodeValue(record))
		c.lastSequence, c.lastHash = record.Sequence, record.Hash
		if record.Security {
			c.lastSecurityHash = record.Hash
		}
		c.storeRecord(writer, record, evidence)
	}
	c.firstFloor = cmp.Or(c.firstFloor, floor)
	c.complete.advanceRetention(floor, c.firstFloor)
	c.security.advanceRetention(floor, c.firstFloor)
}

// SetRetention keeps the bounds that retention does not set.
func (c *Chain) SetRetention(retention *pb.AuditRetention) {
	c.complete.setBounds(retention.MaxAge, retention.MaxBytes)
	c.security.setBounds(retention.SecurityMaxAge, retention.SecurityMaxBytes)
}

func (c *Chain) getRetention() *pb.AuditRetention {
	return &pb.AuditRetention{
		MaxAge: durationpb.New(c.complete.maxAge), MaxBytes: c.complete.maxBytes,
		SecurityMaxAge: durationpb.New(c.security.maxAge), SecurityMaxBytes: c.security.maxBytes,
	}
}
