package tables

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// IsRestoredBy reports whether the state is that of a restore which named the
// certificate of caller, and no cluster has started from it.
func (s *Summary) IsRestoredBy(caller *wire.Caller) bool {
	return len(s.Membership.GetMembers()) == 0 && s.Access.IsRecoveryCaller(caller)
}

// storeRequestEnds stores the ends that the floor alone implies. It deletes the
// requests that no longer exist, which a lower floor would show again.
func (t *Transaction) storeRequestEnds() {
	for _, id := range t.ListRequestIDs() {
		if q, exists := t.Requests.FindRequest(id); !exists {
			t.deleteKey(newRequestKey(id))
		} else if q.State != pb.AccessRequest_ACTIVE {
			t.PutRequest(q)
		}
	}
}

// LowerReuseTimes moves each reuse after presentTime to presentTime. A reuse
// in the future would refuse the present user's new certificates until then.
func (t *Transaction) LowerReuseTimes(presentTime model.Time) {
	for _, subject := range t.Summary.Access.ListSubjectsReusedAfter(presentTime) {
		history := t.GetSubjectHistory(subject)
		history.ReusedUnixNanos = int64(presentTime)
		t.PutReuse(subject, history)
	}
}

// LowerFloor first stores everything that the old floor only implied. It calls closeOperation
// for each audited write after floor, because the lower watermark admits its ID again.
func (t *Transaction) LowerFloor(floor model.Time, closeOperation func(caller string, write *pb.Write)) (endedGrantCount int) {
	t.storeRequestEnds()
	t.recordReclaimedImports()
	endedGrantCount = t.endGrantsAfter(floor)
	t.rewindAudit(floor, closeOperation)
	// The accepted time may be the wrong one, and would admit the same step again.
	t.Summary.Floor, t.Summary.AcceptedTime = floor, 0
	t.Summary.dataLoss.latestTime = min(t.Summary.dataLoss.latestTime, floor)
	return endedGrantCount
}

// endGrantsAfter ends the grants that have expired by the old floor, and those
// that started or were renewed between floor and it. The latter include every grant
// whose validity was counted from a wrong time, which would otherwise recur in the future.
func (t *Transaction) endGrantsAfter(floor model.Time) (endedCount int) {
	oldFloor := t.Summary.Floor
	t.scanPrefix([]byte{keyspace.PrefixGrant}, func(key, value []byte) bool {
		g := entity.Grant{ID: parseTrailingID(key), StoredGrant: &wire.StoredGrant{}}
		if !t.decodeValue(key, value, g.StoredGrant) {
			return false
		}
		period := g.GetValidity()
		hasEnded := period.ExpiresAt <= oldFloor || floor < period.NotBefore && period.NotBefore <= oldFloor ||
			floor < model.Time(g.RenewedUnixNanos)
		switch {
		case period.ExpiresAt <= oldFloor.Add(-model.RetryWindow):
			// Its parent, or the revocation of its subject, may already be reclaimed.
			t.deleteKey(key)
		case hasEnded && g.RevokedIndex == 0:
			g.RevokedIndex = t.Summary.Index
			t.putValue(key, g.StoredGrant)
		default:
			return true
		}
		if period.ExpiresAt > floor {
			endedCount++
		}
		return true
	})
	return endedCount
}

func (t *Transaction) rewindAudit(floor model.Time, closeOperation func(caller string, write *pb.Write)) {
	log := t.NewAuditReader(auditlog.NoArchive{})
	log.LowerFloor(auditWriter{t}, floor, func(record *pb.AuditRecord) {
		for _, call := range record.GetCalls() {
			for _, event := range call.GetEvents() {
				closeOperation(call.GetCaller().GetSubject(), event.GetWrite())
			}
		}
	})
	t.SetError(log.GetError())
}
