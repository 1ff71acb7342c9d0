package tables

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// GetSubjectHistory returns an empty value for a subject that no user has released.
func (v *View) GetSubjectHistory(subject string) *wire.StoredSubjectHistory {
	history := &wire.StoredSubjectHistory{}
	v.getValue(newProvisioningKey(infixSubjectHistory, subject), history)
	return history
}

func decodeReuse(history *wire.StoredSubjectHistory) access.Reuse {
	return access.Reuse{
		Index: history.ReusedIndex, Time: model.Time(history.ReusedUnixNanos), RefusesByIssueTime: history.RefusesByIssueTime,
		RefusedStart: model.Time(history.RefusedStartUnixNanos), RefusedEnd: model.Time(history.RefusedEndUnixNanos),
		UserIDDigest: string(history.UserIdDigest),
	}
}

// PutReuse stores a history whose reuse is new or has moved, and applies it to the access policy.
func (w DirectoryWriter) PutReuse(subject string, history *wire.StoredSubjectHistory) {
	w.transaction.putValue(newProvisioningKey(infixSubjectHistory, subject), history)
	w.transaction.Policy.getMutableAccess().RecordReuse(subject, decodeReuse(history))
}

func (l loader) loadReuses(policy *access.Policy) {
	prefix := newProvisioningKey(infixSubjectHistory, "")
	l.scanPrefix(prefix, func(key, value []byte) bool {
		var history wire.StoredSubjectHistory
		isDecoded := l.decodeValue(key, value, &history)
		if history.ReusedIndex != 0 {
			policy.RecordReuse(string(key[len(prefix):]), decodeReuse(&history))
		}
		return isDecoded
	})
}

// ReleaseSubject does nothing for the empty entry that precedes a new user.
func (w DirectoryWriter) ReleaseSubject(user *pb.DirectoryEntry) {
	t := w.transaction
	if user.Revision != 0 {
		history := t.GetSubjectHistory(user.Target)
		history.FormerEntryId, history.FormerUserGeneration = user.EntryId, t.GetEntryHistory(user).UserGeneration
		if t.HasRule(migration.ReadIndexIsEnforced) {
			history.ReleasedIndex = t.Summary.Index
		}
		t.putValue(newProvisioningKey(infixSubjectHistory, user.Target), history)
	}
}

// recordDeletion keeps what a later user with the same subject or external ID is judged by.
func (w DirectoryWriter) recordDeletion(user *pb.DirectoryEntry) {
	t := w.transaction
	if !t.HasRule(migration.SubjectsHaveHistory) {
		return
	}
	w.ReleaseSubject(user)
	if t.HasRule(migration.UsersShareExternalIDs) {
		history := t.GetSubjectHistory(user.Target)
		history.FormerExternalId = user.ExternalId
		t.putValue(newProvisioningKey(infixSubjectHistory, user.Target), history)
	}
	w.RecordSuspendedUser(user.ExternalId, user.Target)
}

// findExternalID returns that of the subject's present user, or else of its deleted one.
func (v *View) findExternalID(subject string) string {
	if user := v.GetUserTable().GetEntry(pb.DirectoryEntry_TARGET, subject); user.Revision != 0 {
		return user.ExternalId
	}
	if offboarded := v.Summary.Access.FindSuspendedSpelling(subject); offboarded != "" && offboarded != subject {
		return v.findExternalID(offboarded)
	}
	return v.GetSubjectHistory(subject).FormerExternalId
}

// RecordSuspendedUser lets an admin's suspension of subject, if there is one, follow the person with externalID.
func (w DirectoryWriter) RecordSuspendedUser(externalID, subject string) {
	if names := w.transaction.listSuspendedUserKeys(externalID, subject); len(names) > 0 && w.transaction.IsSuspendedByAdmin(subject, "") {
		w.transaction.putValue(newProvisioningKey(infixSuspendedUser, names[0]), &wire.StoredSuspendedUser{Subject: subject})
	}
}

func (w DirectoryWriter) deleteSuspendedUser(subject string) {
	t := w.transaction
	if !t.HasRule(migration.SuspensionsFollowPerson) {
		return
	}
	externalID := t.findExternalID(subject)
	for _, name := range append(t.listSuspendedUserKeys(externalID, subject), externalID) {
		if t.getSuspendedUserSubject(name) == subject {
			t.deleteValue(newProvisioningKey(infixSuspendedUser, name))
		}
	}
}

// ListSuspendedUserSubjects returns subjects under which an admin has suspended a user with the external ID of user.
func (v *View) ListSuspendedUserSubjects(user *pb.DirectoryEntry) (subjects []string) {
	for _, name := range v.listExternalIDKeys(user.ExternalId, user.Target) {
		subjects = append(subjects, v.getSuspendedUserSubject(name))
	}
	return subjects
}

// listSuspendedUserKeys is listExternalIDKeys, and from Format6 also has keys for a nickname.
func (v *View) listSuspendedUserKeys(externalID, subject string) []string {
	if key := entity.GetNicknameKey(externalID, subject); key != "" && v.HasRule(migration.SuspensionsFollowNicknames) {
		return []string{key, externalID}
	}
	return v.listExternalIDKeys(externalID, subject)
}

// ListSuspendedNicknameSubjects returns the subjects of suspended users, also deleted ones, with the nickname and the domain of user.
func (t PersonTable) ListSuspendedNicknameSubjects(user *pb.DirectoryEntry) (subjects []string) {
	key := entity.GetNicknameKey(user.ExternalId, user.Target)
	if key == "" || !t.view.HasRule(migration.SuspensionsFollowNicknames) {
		return nil
	}
	for _, name := range t.view.listSuspendedUserKeys(user.ExternalId, user.Target) {
		subject := t.view.getSuspendedUserSubject(name)
		if subject != "" && entity.GetNicknameKey(t.view.findExternalID(subject), subject) == key {
			subjects = append(subjects, subject)
		}
	}
	return subjects
}

func (v *View) getSuspendedUserSubject(name string) string {
	var deleted wire.StoredSuspendedUser
	v.getValue(newProvisioningKey(infixSuspendedUser, name), &deleted)
	return deleted.Subject
}

func newAppointmentKey(group, subject string) []byte {
	return newProvisioningKey(infixAdminsChange, group+"\x00"+subject)
}

// isAppointedBy reports whether subject became an administrator of group at or before logIndex.
func (t GroupTable) isAppointedBy(subject string, group *pb.Group, logIndex uint64) bool {
	if logIndex < group.CreatedIndex {
		return false
	}
	var change wire.StoredAdminsChange
	if !t.view.getValue(newAppointmentKey(group.Name, subject), &change) {
		t.view.getValue(newProvisioningKey(infixAdminsChange, group.Name), &change)
	}
	return logIndex >= change.Index
}

// isFormerAdministrator reports whether subject was reused after it became an administrator of group.
func (t GroupTable) isFormerAdministrator(subject string, group *pb.Group) bool {
	return t.isAppointedBy(subject, group, t.view.Summary.Access.GetReuse(subject).Index)
}

// isDormantAdministrator reports whether the rights of subject became dormant after it became an administrator of group.
func (t GroupTable) isDormantAdministrator(subject string, group *pb.Group) bool {
	return slices.ContainsFunc(t.view.GetPersonTable().ListSubjectDormancies(subject), func(dormancy Dormancy) bool {
		return t.isAppointedBy(subject, group, dormancy.LastIndex)
	})
}

// IsListedAdministrator reports whether the administrators of group include caller.
func (t GroupTable) IsListedAdministrator(caller *wire.Caller, group *pb.Group) bool {
	subject := caller.GetSubject()
	isListed := slices.Contains(group.GetAdmins().GetSubjects(), subject)
	isListed = isListed && !t.isFormerAdministrator(subject, group) && !t.isDormantAdministrator(subject, group)
	return isListed && !t.isFormerProvisioner(caller, group) ||
		entity.IncludesCaller(&pb.Principals{Groups: group.GetAdmins().GetGroups()}, caller)
}

// DropFormerAdministrators removes from group, in memory, the subjects that were reused after they became administrators.
func (t GroupTable) DropFormerAdministrators(group *pb.Group) {
	if admins := group.Admins; admins != nil {
		admins.Subjects = slices.DeleteFunc(admins.Subjects, func(subject string) bool {
			return t.isFormerAdministrator(subject, group) && !t.isDormantAdministrator(subject, group)
		})
	}
}

// RecordAdminsChange accompanies the appointment of subject, which is empty
// for a credential group, in a group that has passed DropFormerAdministrators.
func (w DirectoryWriter) RecordAdminsChange(group, subject string) {
	t := w.transaction
	if t.HasRule(migration.UncertainHolderHasDormantRights) {
		t.putValue(newAppointmentKey(group, subject), &wire.StoredAdminsChange{Index: t.Summary.Index})
	} else if t.HasRule(migration.SubjectsHaveHistory) {
		t.putValue(newProvisioningKey(infixAdminsChange, group), &wire.StoredAdminsChange{Index: t.Summary.Index})
	}
}

// IsIssuedBy reports whether the present user of subject issued g.
func (t GrantTable) IsIssuedBy(g entity.Grant, subject string) bool {
	return g.Issuer == subject && !t.view.Summary.Access.IsBeforeReuse(g.ID, subject)
}

// IsRequestedBy reports whether the present user of subject made q.
func (t RequestTable) IsRequestedBy(q entity.Request, subject string) bool {
	return q.Requester == subject && !t.view.Summary.Access.IsBeforeReuse(q.ID, subject)
}

// IsApprovedBy reports whether the present user of subject has approved q.
func (t RequestTable) IsApprovedBy(q entity.Request, subject string) bool {
	policy := t.view.Summary.Access
	return slices.ContainsFunc(q.Approvals, func(approval *pb.Review) bool {
		isByFormerUser := policy.IsBeforeReuse(q.ID, subject) && model.TimeFromProto(approval.Time) <= policy.GetReuse(subject).Time
		return approval.Subject == subject && !isByFormerUser
	})
}
