package state

import (
	"errors"
	"fmt"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/wire"
)

var errRestored = errors.New("the state was restored and must be opened again")

// Restore turns the state of a backup into the first state of a new cluster.
// journal/disaster-recovery.md has the reasoning.
type Restore struct {
	// Nodes replaces the node directory, which may name keys that were retired since.
	Nodes []*pb.Node
	// Admin becomes an admin, and its certificate the only credential until
	// AcceptGrants. Any other may have lost its validity or its roles since the backup.
	Admin *wire.Caller
	// LastCorrectTime, if nonzero, is a time before the clocks ran ahead. It becomes the floor.
	LastCorrectTime model.Time
	// PresentTime, by the corrected clocks, is required with LastCorrectTime.
	PresentTime model.Time
}

// IsRestoredBy reports whether the state is that of a restore which named the
// certificate of caller, and no cluster has started from it.
func (s *Summary) IsRestoredBy(caller *wire.Caller) bool {
	return len(s.Membership.GetMembers()) == 0 && s.Access.IsRecoveryCaller(caller)
}

// Restore applies restore as the next entry, with the given hash, and returns the
// number of grants that it ended. It is not replicated: other replicas copy the
// result. Afterwards the Machine applies nothing more, because its index is stale.
func (m *Machine) Restore(restore Restore, hash [32]byte) (endedGrantCount int, err error) {
	if err := restore.validate(m.GetSummary()); err != nil {
		return 0, err
	}
	m.failure = errRestored
	e := restorer{newRecoveryExecution(m.newTransaction(), restore.Admin)}
	e.summary.Index, e.summary.Hash = e.summary.Index+1, hash
	e.cluster.startQuarantine(restore.Admin)
	if restore.LastCorrectTime != 0 {
		e.closeReclaimedIDs(restore.LastCorrectTime, restore.PresentTime)
		e.lowerReuseTimes(restore.PresentTime)
		endedGrantCount = e.lowerFloor(restore.LastCorrectTime)
	}
	entry := &wire.LogEntry{ColdStart: &wire.ColdStart{DataLoss: true, Admins: []string{restore.Admin.GetSubject()}}}
	e.cluster.applyColdStart(entry.ColdStart)
	e.cluster.setNodes(restore.Nodes)
	e.addRole(access.Principal{Name: restore.Admin.GetSubject()}, access.RoleAdmin)
	e.auditRecorder.auditMembers(entry.ColdStart, true)
	e.auditRecorder.appendAuditRecords(nil)
	e.putProgress()
	return endedGrantCount, m.commitTransaction(e.transaction)
}

func (r Restore) validate(summary *Summary) error {
	floor := summary.Floor
	switch {
	case summary.Membership.GetIndex() == 0:
		return errors.New("the state is that of a cluster that never started")
	case r.Admin.GetCertificateSerial() == "":
		return errors.New("the recovery credential is not a certificate")
	case r.LastCorrectTime < 0 || r.LastCorrectTime != 0 && r.LastCorrectTime >= floor:
		return fmt.Errorf("the last correct time is %s, expected a time before the backup's floor, %s", r.LastCorrectTime, floor)
	case r.PresentTime < r.LastCorrectTime:
		return fmt.Errorf("the present time is %s, expected one after the last correct time", r.PresentTime)
	case r.LastCorrectTime != 0:
		floor = r.LastCorrectTime
	}
	if failure := summary.Access.AuthenticateForRecovery(r.Admin, floor); failure != nil {
		return fmt.Errorf("the restored cluster would refuse the recovery certificate: %s", failure.Message)
	}
	return nil
}

// restorer lowers the floor of a restored state.
type restorer struct{ *execution }

// storeRequestEnds stores the ends that the floor alone implies. It deletes the
// requests that no longer exist, which a lower floor would show again.
func (r restorer) storeRequestEnds() {
	for _, id := range r.listRequestIDs() {
		if q, exists := r.requests.findRequest(id); !exists {
			r.deleteKey(newRequestKey(id))
		} else if q.State != pb.AccessRequest_ACTIVE {
			r.putValue(newRequestKey(id), q.stored)
		}
	}
}

// lowerReuseTimes moves each reuse after presentTime to presentTime. A reuse
// in the future would refuse the present holder's new certificates until then.
func (r restorer) lowerReuseTimes(presentTime model.Time) {
	for _, subject := range r.summary.Access.ListSubjectsReusedAfter(presentTime) {
		history := r.getSubjectHistory(subject)
		history.ReusedUnixNanos = int64(presentTime)
		r.putReuse(subject, history)
	}
}

// lowerFloor first stores everything that the old floor only implied.
func (r restorer) lowerFloor(floor model.Time) (endedGrantCount int) {
	r.storeRequestEnds()
	r.recordReclaimedImports()
	endedGrantCount = r.endGrantsAfter(floor)
	r.rewindAudit(floor)
	// The accepted time may be the wrong one, and would admit the same step again.
	r.summary.Floor, r.summary.AcceptedTime = floor, 0
	r.summary.dataLoss.latestTime = min(r.summary.dataLoss.latestTime, floor)
	return endedGrantCount
}

// endGrantsAfter ends the grants that have expired by the old floor, and those
// that started or were renewed between floor and it. The latter include every grant
// whose validity was counted from a wrong time, which would otherwise recur in the future.
func (r restorer) endGrantsAfter(floor model.Time) (endedCount int) {
	oldFloor := r.summary.Floor
	r.scanPrefix([]byte{prefixGrant}, func(key, value []byte) bool {
		g := storedGrant{parseTrailingID(key), &wire.StoredGrant{}}
		if !r.decodeValue(key, value, g.StoredGrant) {
			return false
		}
		period := g.getValidity()
		hasEnded := period.expiresAt <= oldFloor || floor < period.notBefore && period.notBefore <= oldFloor ||
			floor < model.Time(g.RenewedUnixNanos)
		switch {
		case period.expiresAt <= oldFloor.Add(-model.RetryWindow):
			// Its parent, or the revocation of its subject, may already be reclaimed.
			r.deleteKey(key)
		case hasEnded && g.RevokedIndex == 0:
			g.RevokedIndex = r.summary.Index
			r.putValue(key, g.StoredGrant)
		default:
			return true
		}
		if period.expiresAt > floor {
			endedCount++
		}
		return true
	})
	return endedCount
}

// rewindAudit gives each operation in a record after floor an outcome, because the lower watermark admits its ID again.
func (r restorer) rewindAudit(floor model.Time) {
	log := r.newAuditReader(auditlog.NoArchive{})
	log.LowerFloor(auditWriter{r.transaction}, floor, func(record *pb.AuditRecord) {
		for _, call := range record.GetCalls() {
			for _, event := range call.GetEvents() {
				r.closeOperation(call.GetCaller().GetSubject(), event.GetWrite())
			}
		}
	})
	r.setError(log.GetError())
}

// closeOperation makes every retry of write fail.
func (r restorer) closeOperation(caller string, write *pb.Write) {
	op := newOperation(write)
	id, failure := validateOperation(op)
	if failure != nil {
		return
	}
	outcome := newFailedOutcome(apierror.NewForField(apierror.RetryWindowClosed, operationIDField,
		"it was used before the cluster's time was corrected; the operation will not run again"))
	outcome.RequestHash = r.operations.hashRequest(write, op)
	r.putOutcome(id, caller, outcome)
}
