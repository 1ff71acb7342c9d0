package tables

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// IsRestoredBy reports whether the state is that of a restore which named the
// certificate of caller, and no cluster has started from it.
func (s *Summary) IsRestoredBy(caller *wire.Caller) bool {
	return len(s.Membership.GetMembers()) == 0 && s.Access.IsRecoveryCaller(caller)
}

// CheckNotLastAdmin requires an admin beside subjects. From Format4 the recovery subject does not count, because its key is temporary.
func (s *Summary) CheckNotLastAdmin(subjects ...string) *apierror.Error {
	if !s.HasRule(migration.RecoverySubjectIsNoAdmin) {
		return s.Access.CheckNotLastAdmin(subjects, "")
	}
	return s.Access.CheckNotLastAdmin(subjects, s.Access.GetRecoverySubject())
}

// RestoreWriter moves the state to an earlier time floor during a restore.
type RestoreWriter struct{ transaction *Transaction }

// storeRequestEnds stores the ends that the floor alone implies. It deletes the
// requests that no longer exist, which a lower floor would show again.
func (w RestoreWriter) storeRequestEnds() {
	t := w.transaction
	for _, id := range t.Requests.ListRequestIDs() {
		if q, exists := t.Requests.FindRequest(id); !exists {
			t.deleteKey(newRequestKey(id))
		} else if q.State != pb.AccessRequest_ACTIVE {
			t.Requests.PutRequest(q)
		}
	}
}

// LowerReuseTimes moves each reuse after presentTime to presentTime. A reuse
// in the future would refuse the present user's new certificates until then. The former user's
// credentials may still carry the times that the wrong clocks showed, so those issue times stay refused.
func (w RestoreWriter) LowerReuseTimes(lastCorrectTime, presentTime model.Time) {
	t := w.transaction
	firstWrongTime := int64(t.Summary.Floor.Add(-presentTime.Sub(lastCorrectTime)))
	for _, subject := range t.Summary.Access.ListSubjectsReusedAfter(presentTime) {
		history := t.GetSubjectHistory(subject)
		if t.HasRule(migration.ReuseRefusesEarlierCredentials) && firstWrongTime < history.ReusedUnixNanos {
			history.RefusedStartUnixNanos = min(cmp.Or(history.RefusedStartUnixNanos, firstWrongTime), firstWrongTime)
			history.RefusedEndUnixNanos = max(history.RefusedEndUnixNanos, history.ReusedUnixNanos)
		}
		history.ReusedUnixNanos = int64(presentTime)
		t.Directory.PutReuse(subject, history)
	}
}

// LowerFloor first stores everything that the old floor only implied. It calls closeOperation
// for each audited write after floor, because the lower watermark admits its ID again.
func (w RestoreWriter) LowerFloor(
	floor, presentTime model.Time,
	closeOperation func(caller string, write *pb.Write),
) (endedGrantCount int) {
	t := w.transaction
	w.storeRequestEnds()
	w.restoreDenyRules(floor, presentTime)
	t.Imports.recordReclaimedImports()
	endedGrantCount = w.endGrantsAfter(floor, presentTime)
	w.lowerPurgeTimes(presentTime)
	// The policy may lack the revoked tokens that had expired by the old floor. The cutoff refuses
	// all such tokens of a provider with a correct clock. For any other, Format6 keeps their IDs, and the audit log names recent ones.
	w.restoreExpiredTokens(floor)
	t.putValue(tokenCutoffKey, t.Policy.getMutableAccess().Tokens.RaiseTokenCutoff(presentTime, t.Summary.Floor))
	w.rewindAudit(floor, closeOperation)
	// The accepted time may be the wrong one, and would admit the same step again.
	t.Summary.Floor, t.Summary.AcceptedTime = floor, 0
	t.Summary.dataLoss.latestTime = min(t.Summary.dataLoss.latestTime, floor)
	return endedGrantCount
}

// endGrantsAfter ends the grants that have expired by the old floor, started between floor and it, or were renewed after
// presentTime. Their validity may count from a wrong time, which would otherwise recur in the future.
func (w RestoreWriter) endGrantsAfter(floor, presentTime model.Time) (endedCount int) {
	t := w.transaction
	oldFloor, shortenedEnds, isEndedMembership := t.Summary.Floor, map[model.ID]model.Time{}, map[model.ID]bool{}
	endGrant := func(g entity.Grant, replaceablePath []model.ID) {
		key, period := newGrantKey(g.ID), g.GetValidity()
		hasEnded := period.ExpiresAt <= oldFloor || floor < period.NotBefore && period.NotBefore <= oldFloor ||
			presentTime < model.Time(
				g.RenewedUnixNanos,
			) || slices.ContainsFunc(replaceablePath, func(id model.ID) bool { return isEndedMembership[id] })
		w.shortenGrant(g, replaceablePath, floor, shortenedEnds)
		if hasEnded && g.MemberOf != "" {
			isEndedMembership[g.ID] = true
		}
		switch {
		case period.ExpiresAt <= oldFloor.Add(-model.RetryWindow):
			// Its parent, or the revocation of its subject, may already be reclaimed.
			t.deleteKey(key)
		case hasEnded && g.RevokedIndex == 0:
			g.RevokedIndex = t.Summary.Index
			t.putValue(key, g.StoredGrant)
		default:
			return
		}
		if period.ExpiresAt > floor {
			endedCount++
		}
	}
	// The memberships of a replaceable path can have higher IDs than its grants, which are never parents.
	var elevations []entity.Grant
	var paths [][]model.ID
	t.scanPrefix([]byte{keyspace.PrefixGrant}, func(key, value []byte) bool {
		switch g := (entity.Grant{ID: parseTrailingID(key), StoredGrant: &wire.StoredGrant{}}); {
		case !t.decodeValue(key, value, g.StoredGrant):
			return false
		case t.Requests.GetReplaceablePath(g) != nil:
			elevations, paths = append(elevations, g), append(paths, t.Requests.GetReplaceablePath(g))
		default:
			endGrant(g, nil)
		}
		return true
	})
	for index, g := range elevations {
		endGrant(g, paths[index])
	}
	return endedCount
}

// shortenGrant counts a renewal after floor from floor, because the clocks may have been ahead by the difference.
// It keeps g within the shortenedEnds of its parent and its memberships, and adds its own.
// The listing entries and the quota keep their bucket, which is an upper bound of the end.
func (w RestoreWriter) shortenGrant(g entity.Grant, replaceablePath []model.ID, floor model.Time, shortenedEnds map[model.ID]model.Time) {
	t := w.transaction
	period := g.GetValidity()
	end := period.ExpiresAt
	if renewedAt := model.Time(g.RenewedUnixNanos); period.NotBefore <= floor && floor < renewedAt {
		end = end.Add(floor.Sub(renewedAt))
	}
	for _, id := range slices.Concat(g.GetPath(), replaceablePath, []model.ID{g.GetParentID()}) {
		if limit, isShortened := shortenedEnds[id]; isShortened {
			end = min(end, limit)
		}
	}
	if end == period.ExpiresAt {
		return
	}
	if end <= period.NotBefore {
		g.NotBeforeUnixNanos, g.RevokedIndex = int64(end-1), cmp.Or(g.RevokedIndex, t.Summary.Index)
	}
	if q, exists := t.Requests.FindRequestOfGrant(g); exists {
		// An active request must not outlast its grant, which an extension renews.
		q.ExpiresAt = end.ToProto()
		t.Requests.PutRequest(q)
	}
	shortenedEnds[g.ID] = end
	t.Grants.putEarlierExpiry(g, end)
}

func (w RestoreWriter) rewindAudit(floor model.Time, closeOperation func(caller string, write *pb.Write)) {
	t := w.transaction
	log := t.NewAuditReader(auditlog.NoArchive{})
	log.LowerFloor(auditWriter{t}, floor, func(record *pb.AuditRecord) {
		for _, call := range record.GetCalls() {
			for _, event := range call.GetEvents() {
				closeOperation(call.GetCaller().GetSubject(), event.GetWrite())
				switch request := event.GetWrite().GetRevokeToken(); {
				case request.GetTokenId() == "" || event.ErrorReason != "":
				case request.Subject != "" && t.HasRule(migration.SignOutsHaveNoLimit):
					t.Policy.raiseSubjectCutoff(request, t.Policy.putRevokedToken)
				case !t.Summary.Access.Tokens.IsTokenRevoked(request.TokenId):
					t.Policy.putRevokedToken(access.RevokedToken{ID: request.TokenId, Revoker: call.GetCaller().GetSubject()})
				}
			}
		}
	})
	t.SetError(log.GetError())
}
