package state

import (
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

const grantIDField = "grant_id"

type revokeOperation struct{ *pb.RevokeRequest }

func (o revokeOperation) validate() *apierror.Error {
	_, failure := parseGrantID(grantIDField, o.GetGrantId())
	return failure
}

// execute changes one grant. Its descendants are revoked through their chains.
func (o revokeOperation) execute(e *execution) *apierror.Error {
	subject := e.caller.GetSubject()
	target, refusal := e.grants.findPermittedGrant(e.caller, grantIDField, o.GrantId, func(g storedGrant) bool {
		return e.summary.Access.CoversScope(e.caller, access.RoleIssuer, g.getPattern()) ||
			e.grants.isIssuedBy(g, subject) || e.grants.isHeldBy(g, subject)
	})
	if refusal != nil {
		return refusal
	}
	e.grantWriter.revokeGrant(target)
	return nil
}

func (w grantWriter) revokeGrant(target storedGrant) {
	target.fillChange(w.change, pb.Change_GRANT_REVOKED)
	w.change.Cascades = w.change.Cascades || target.DelegationDepth > 0
	if w.hasNoEffect = w.grants.getRevokedIndex(target.id) != 0; !w.hasNoEffect {
		w.isSecurityEvent = len(target.RequestKey) > 0
		w.revokeRecord(target)
		if len(target.RequestKey) > 0 {
			w.requestWriter.revokeOtherParts(target)
		}
	}
}

// revokeRecord ends a grant or a membership that is not yet revoked.
func (w grantWriter) revokeRecord(target storedGrant) {
	target.RevokedIndex, target.Revocation = w.summary.Index, w.newRevocation()
	w.putValue(newGrantKey(target.id), target.StoredGrant)
	w.schedulePurge(&wire.StoredPurgeFrame{IdKey: target.id.AppendKey(nil)})
	w.index.Revoke(target.id, w.summary.Index)
}

type revokeSubjectOperation struct{ *pb.RevokeSubjectRequest }

func (o revokeSubjectOperation) validate() *apierror.Error {
	return model.ValidateSubject("subject", o.GetSubject())
}

// execute revokes the grants that precede this write in the log. Later ones are unaffected.
func (o revokeSubjectOperation) execute(e *execution) *apierror.Error {
	if o.Subject != e.caller.GetSubject() {
		if refusal := e.summary.Access.RequireRole(e.caller, access.RoleAdmin, "revoke the grants of another subject"); refusal != nil {
			return refusal
		}
	} else if refusal := e.auditRecorder.checkAuditQuota(); refusal != nil {
		return refusal
	}
	e.grantWriter.revokeSubject(o.Subject)
	return nil
}

func (w grantWriter) revokeSubject(subject string) {
	w.imports.blockImports(subject)
	w.change.Kind, w.change.Cascades = pb.Change_SUBJECT_REVOKED, true
	w.revokeHolder(subject)
}

// revokeHolder ends the grants and memberships that a subject or a group's key has at this write.
func (w grantWriter) revokeHolder(holder string) {
	through := w.newGrantID()
	key := newSubjectRevocationKey(getLastEndedBucket(w.summary.Floor), through)
	w.putValue(key, &wire.StoredSubjectRevocation{Subject: holder, Index: w.summary.Index})
	w.schedulePurge(&wire.StoredPurgeFrame{IdKey: through.AppendKey(nil), Holder: holder})
	if revocation := w.newRevocation(); revocation != nil {
		w.putValue(newRevokerKey(through.GetSequence()), revocation)
	}
	w.index.RevokeSubject(holder, w.summary.Index, through)
}

func (o revokeOperation) describeRemoval(r *removalReporter, result *pb.WriteResult) *pb.Removal {
	id, _ := parseGrantID(grantIDField, o.GetGrantId())
	g, isUnexpired := r.findUnexpiredGrant(id, result)
	if !isUnexpired {
		return describeNoMatch("grant %s had already expired", id)
	}
	if revokedIndex := r.grants.getRevokedIndex(id); revokedIndex != result.GetIndex() {
		return describeNoMatch("grant %s was already revoked at index %d", id, revokedIndex)
	}
	suffix := ""
	if g.DelegationDepth > 0 {
		suffix = ", and any grant delegated from it"
	}
	removal := &pb.Removal{GrantCount: 1}
	if q, exists := r.requests.findRequestOfGrant(g); exists && len(q.AdditionalResources) > 0 {
		removal.GrantCount, suffix = uint32(1+len(q.AdditionalResources)), ", and the other grants of request "+q.RequestId
	}
	return describeMatch(removal, "revoked the grant of %s on %s to %s%s",
		model.Quote(strings.Join(slices.Concat(g.Actions, g.ActionSets), ",")), model.Quote(g.Resource), quoteHolder(g.Subject), suffix)
}

func (o revokeSubjectOperation) describeRemoval(r *removalReporter, result *pb.WriteResult) *pb.Removal {
	removal := &pb.Removal{}
	if r.countRevokedGrants(o.Subject, result, removal); !hasEndedAccess(removal) {
		return describeNoMatch("%q had no active grant; subjects are matched exactly", o.Subject)
	}
	return describeMatch(removal, "revoked %s of %q, and any grant delegated from them", formatGrantCount(removal), o.Subject)
}
