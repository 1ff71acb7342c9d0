package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// Roles, groups and entitlements name subjects. A subject is reused when it passes from one user to another, and then loses all of those.
const (
	reuseReason = "SCIM: the subject no longer belongs to the same user"
	// maxReusedEntitlementCount bounds the entitlements that one reuse changes.
	maxReusedEntitlementCount = 1000
	// entitlementsPerStep converts a search of the entitlements, which are in memory, to expansion steps.
	entitlementsPerStep = 32
)

func (r *storeReader) getSubjectHistory(subject string) *wire.StoredSubjectHistory {
	history := &wire.StoredSubjectHistory{}
	r.getValue(newDirectoryInfixKey(infixSubjectHistory, subject), history)
	return history
}

func decodeReuse(history *wire.StoredSubjectHistory) access.Reuse {
	return access.Reuse{Index: history.ReusedIndex, Time: model.Time(history.ReusedUnixNanos)}
}

func (t *transaction) putReuse(subject string, history *wire.StoredSubjectHistory) {
	t.putValue(newDirectoryInfixKey(infixSubjectHistory, subject), history)
	t.getMutableAccess().RecordReuse(subject, decodeReuse(history))
}

func (l loader) loadReuses(policy *access.Policy) {
	prefix := newDirectoryInfixKey(infixSubjectHistory, "")
	l.scanPrefix(prefix, func(key, value []byte) bool {
		var history wire.StoredSubjectHistory
		isDecoded := l.decodeValue(key, value, &history)
		if history.ReusedIndex != 0 {
			policy.RecordReuse(string(key[len(prefix):]), decodeReuse(&history))
		}
		return isDecoded
	})
}

// hasFormerHolder reports whether the subject that user is about to get belonged to someone else.
// Of a user that was renamed or deleted in format 2, only the suspension remains.
func (w userWriter) hasFormerHolder(user *pb.DirectoryEntry) bool {
	if formerID := w.getSubjectHistory(user.Target).FormerEntryId; formerID != "" {
		return formerID != user.EntryId
	}
	return w.summary.Access.IsSuspended(user.Target)
}

// releaseSubject does nothing for the empty entry that precedes a new user.
func (w userWriter) releaseSubject(user *pb.DirectoryEntry) {
	if user.Revision != 0 {
		history := w.getSubjectHistory(user.Target)
		history.FormerEntryId = user.EntryId
		w.putValue(newDirectoryInfixKey(infixSubjectHistory, user.Target), history)
	}
}

func (w userWriter) checkReuse(subject string) *apierror.Error {
	if count := len(w.listEntitlementsOfSubject(subject)); count > maxReusedEntitlementCount {
		return apierror.NewForField(apierror.LimitExceeded, "entry.target",
			"%s belonged to another user, whom %d entitlements still name; the limit is %d", model.Quote(subject), count, maxReusedEntitlementCount)
	}
	return nil
}

// resetSubject takes from a suspended subject what its former holder left. The groups that it
// administers are too many to search, so groupTable compares them with the index of the reuse.
func (w userWriter) resetSubject(subject string) {
	w.putReuse(subject, &wire.StoredSubjectHistory{ReusedIndex: w.summary.Index, ReusedUnixNanos: int64(w.summary.Floor)})
	w.removeRoles(subject)
	for _, source := range w.listEntitlementsOfSubject(subject) {
		w.removeFromEntitlement(subject, source)
	}
	if quota := w.quotas.getQuota(subject); quota.Limit != nil {
		request := &pb.SetQuotaRequest{Subject: subject, ClearLimit: true, Reason: reuseReason}
		w.recordDerivedWrite(&pb.Write{Operation: &pb.Write_SetQuota{SetQuota: request}}, func() {
			quota.Limit = nil
			w.putQuotas([]storedQuota{quota})
		})
	}
}

func (w userWriter) removeRoles(subject string) {
	for _, binding := range w.summary.Access.ListBindings(subject) {
		request := &pb.RoleRequest{Subject: subject, Role: binding.Role}
		w.recordDerivedWrite(&pb.Write{Operation: &pb.Write_RemoveRole{RemoveRole: request}}, func() {
			role, _ := access.ParseRole(binding.Role)
			w.getMutableAccess().RemoveRole(getRoleHolder(request), role)
			w.deleteKey(newRoleKey(getRoleHolder(request), role))
		})
	}
}

// isIssuedBy reports whether the entitlement depends on the authority of subject as an issuer.
func (s entitlement) isIssuedBy(subject string) bool {
	return s.getAuthor().GetSubject() == subject
}

// listEntitlementsOfSubject returns, in creation order, those that name subject as a requester, an approver or their issuer.
func (w userWriter) listEntitlementsOfSubject(subject string) (matches []entitlement) {
	w.expansionStepCount += len(w.summary.entitlements.byID) / entitlementsPerStep
	for _, candidate := range w.summary.entitlements.byID {
		_, isRequester := slices.BinarySearch(candidate.GetRequesters().GetSubjects(), subject)
		_, isApprover := slices.BinarySearch(candidate.GetApprovers().GetSubjects(), subject)
		if isRequester || isApprover || candidate.isIssuedBy(subject) {
			matches = append(matches, candidate)
		}
	}
	slices.SortFunc(matches, func(a, b entitlement) int { return a.id.Compare(b.id) })
	return matches
}

func (w userWriter) removeFromEntitlement(subject string, source entitlement) {
	w.expansionStepCount++
	if source.isIssuedBy(subject) {
		request := &pb.RevokeEntitlementRequest{Entitlement: source.Name, Reason: reuseReason}
		w.recordDerivedWrite(&pb.Write{Operation: &pb.Write_RevokeEntitlement{RevokeEntitlement: request}}, func() {
			revokeEntitlement(w.execution, source)
		})
		return
	}
	narrowed := proto.CloneOf(source.Entitlement)
	for _, principals := range []*pb.Principals{narrowed.Requesters, narrowed.Approvers} {
		if index := slices.Index(principals.GetSubjects(), subject); index >= 0 {
			principals.Subjects = slices.Delete(principals.Subjects, index, index+1)
		}
	}
	narrowed.Revision++
	narrowed.NarrowedRevision = narrowed.Revision
	request := &pb.UpdateEntitlementRequest{Entitlement: narrowed, Reason: reuseReason}
	w.recordDerivedWrite(&pb.Write{Operation: &pb.Write_UpdateEntitlement{UpdateEntitlement: request}}, func() {
		w.putEntitlement(narrowed)
		w.describeBundle(newEntitlementChange(pb.Change_ENTITLEMENT_NARROWED, narrowed), source)
	})
}

// isFormerAdministrator reports whether subject was reused after group appointed it.
func (t groupTable) isFormerAdministrator(subject string, group *pb.Group) bool {
	reusedIndex := t.summary.Access.GetReuse(subject).Index
	if reusedIndex < group.CreatedIndex {
		return false
	}
	var change wire.StoredAdminsChange
	t.getValue(newDirectoryInfixKey(infixAdminsChange, group.Name), &change)
	return reusedIndex >= change.Index
}

// isAppointed reports whether the administrators of group include caller.
func (t groupTable) isAppointed(caller *wire.Caller, group *pb.Group) bool {
	subject := caller.GetSubject()
	return slices.Contains(group.GetAdmins().GetSubjects(), subject) && !t.isFormerAdministrator(subject, group) ||
		includesCaller(&pb.Principals{Groups: group.GetAdmins().GetGroups()}, caller)
}

func (t groupTable) dropFormerAdministrators(group *pb.Group) {
	if admins := group.Admins; admins != nil {
		admins.Subjects = slices.DeleteFunc(admins.Subjects, func(subject string) bool { return t.isFormerAdministrator(subject, group) })
	}
}

// recordAppointment accompanies the storing of a group that has passed dropFormerAdministrators.
func (t *transaction) recordAppointment(group string) {
	if t.hasFormat3() {
		t.putValue(newDirectoryInfixKey(infixAdminsChange, group), &wire.StoredAdminsChange{Index: t.summary.Index})
	}
}

// isIssuedBy reports whether the present holder of subject issued g.
func (t grantTable) isIssuedBy(g storedGrant, subject string) bool {
	return g.Issuer == subject && !t.summary.Access.IsBeforeReuse(g.id, subject)
}

// isRequestedBy reports whether the present holder of subject made q.
func (t requestTable) isRequestedBy(q storedRequest, subject string) bool {
	return q.Requester == subject && !t.summary.Access.IsBeforeReuse(q.id, subject)
}

// isApprovedBy reports whether the present holder of subject has approved q.
func (t requestTable) isApprovedBy(q storedRequest, subject string) bool {
	policy := t.summary.Access
	return slices.ContainsFunc(q.Approvals, func(approval *pb.Review) bool {
		isByFormerHolder := policy.IsBeforeReuse(q.id, subject) && model.TimeFromProto(approval.Time) <= policy.GetReuse(subject).Time
		return approval.Subject == subject && !isByFormerHolder
	})
}

// excludeFormerHolders returns a request that starts after the last reuse of the caller's subject, unless the caller is an auditor.
func (r *Reader) excludeFormerHolders(caller *wire.Caller, request *pb.QueryAuditRequest) *pb.QueryAuditRequest {
	reusedAt := r.summary.Access.GetReuse(caller.GetSubject()).Time
	if reusedAt == 0 || r.isAuditor(caller) || request.GetStartTime() != nil && model.TimeFromProto(request.StartTime) > reusedAt {
		return request
	}
	limited := proto.CloneOf(request)
	limited.StartTime = (reusedAt + 1).ToProto()
	return limited
}
