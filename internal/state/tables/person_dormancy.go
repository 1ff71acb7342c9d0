package tables

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// Dormancy has the rights of one subject that one activation has made dormant.
type Dormancy struct {
	*wire.StoredDormancy
	NameKey string
}

// ListEntitlementIDs returns the IDs of the entitlements with a dormant appointment, once for each kind of appointment.
func (d Dormancy) ListEntitlementIDs() []string {
	return slices.Concat(d.RequesterEntitlementIds, d.ApproverEntitlementIds, d.IssuerEntitlementIds, d.DelegateEntitlementIds)
}

// ListUnconfirmedActivations returns the activations of user that wait for an admin, oldest first.
func (t PersonTable) ListUnconfirmedActivations(user *pb.DirectoryEntry) []*wire.StoredActivation {
	return t.view.GetEntryHistory(user).UnconfirmedActivations
}

// IsUnconfirmed reports whether user has an unconfirmed activation.
func (t PersonTable) IsUnconfirmed(user *pb.DirectoryEntry) bool {
	return len(t.ListUnconfirmedActivations(user)) > 0
}

// ListSubjectDormancies returns the dormant rights of subject, oldest activation first.
func (t PersonTable) ListSubjectDormancies(subject string) (dormancies []Dormancy) {
	if !t.view.HasRule(migration.UncertainHolderHasDormantRights) {
		return nil
	}
	var stored wire.StoredDormancies
	nameKey := t.findByNameKey(infixDormancy, subject, &stored)
	for _, dormancy := range stored.Dormancies {
		dormancies = append(dormancies, Dormancy{dormancy, nameKey})
	}
	return dormancies
}

// ListUserDormancies returns the dormant rights of the present and former subjects of user.
func (t PersonTable) ListUserDormancies(user *pb.DirectoryEntry) (dormancies []Dormancy) {
	if !t.IsUnconfirmed(user) {
		return nil
	}
	for _, subject := range t.FindPerson(user.Target).DirectorySubjects {
		dormancies = append(dormancies, t.ListSubjectDormancies(subject)...)
	}
	return slices.DeleteFunc(dormancies, func(dormancy Dormancy) bool { return dormancy.EntryId != user.EntryId })
}

// ListDormantRights returns at least one element for each unconfirmed activation of person, oldest first.
func (t PersonTable) ListDormantRights(person *pb.Person) (all []*pb.DormantRights) {
	for _, user := range t.ListUsers(person) {
		hasRights := map[uint64]bool{}
		for _, dormancy := range t.ListUserDormancies(user) {
			dormancy.Rights.EntitlementIds = entity.SortDistinct(dormancy.ListEntitlementIDs())
			all, hasRights[dormancy.Rights.Index] = append(all, dormancy.Rights), true
		}
		for _, activation := range t.ListUnconfirmedActivations(user) {
			if !hasRights[activation.Index] {
				all = append(all, &pb.DormantRights{Subject: user.Target, Index: activation.Index, Time: model.Time(activation.UnixNanos).ToProto()})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b *pb.DormantRights) int { return cmp.Compare(a.Index, b.Index) })
	return all
}

// listRoleDormancies returns the dormancies that can have a role of subject, and a test for the bindings in them.
// A binding belongs to subject if it names subject, or if a confirmation would move it there from a former name.
func (t PersonTable) listRoleDormancies(subject string) (_ []Dormancy, isMatch func(Dormancy, *pb.RoleBinding) bool) {
	isMatch = func(dormancy Dormancy, binding *pb.RoleBinding) bool {
		return binding.Subject == subject || dormancy.NameKey != t.GetNameKey(subject)
	}
	if user := t.view.GetUserTable().GetEntry(pb.DirectoryEntry_TARGET, subject); user.Revision != 0 {
		return t.ListUserDormancies(user), isMatch
	}
	return t.ListSubjectDormancies(subject), isMatch
}

// ListDormantRoles returns the dormant role bindings of subject or, if that is empty, all.
func (t PersonTable) ListDormantRoles(subject string) (bindings []*pb.RoleBinding) {
	if subject != "" {
		dormancies, isMatch := t.listRoleDormancies(subject)
		for _, dormancy := range dormancies {
			isOther := func(binding *pb.RoleBinding) bool { return !isMatch(dormancy, binding) }
			bindings = append(bindings, slices.DeleteFunc(dormancy.Rights.Roles, isOther)...)
		}
		return bindings
	}
	t.view.scanPrefix(newProvisioningKey(infixDormancy, ""), func(key, value []byte) bool {
		var stored wire.StoredDormancies
		t.view.decodeValue(key, value, &stored)
		for _, dormancy := range stored.Dormancies {
			bindings = append(bindings, dormancy.GetRights().GetRoles()...)
		}
		return true
	})
	return bindings
}

// GetRequesters returns the requesters of source. If they name subject and that right is dormant, it returns only their groups.
func (t PersonTable) GetRequesters(source entity.Entitlement, subject string) *pb.Principals {
	return t.omitDormantSubject(source.GetRequesters(), source.GetEntitlementId(), subject, Dormancy.GetRequesterEntitlementIds)
}

// GetApprovers is GetRequesters for the approvers.
func (t PersonTable) GetApprovers(source entity.Entitlement, subject string) *pb.Principals {
	return t.omitDormantSubject(source.GetApprovers(), source.GetEntitlementId(), subject, Dormancy.GetApproverEntitlementIds)
}

func (t PersonTable) omitDormantSubject(
	principals *pb.Principals,
	entitlementID, subject string,
	getIDs func(Dormancy) []string,
) *pb.Principals {
	if slices.Contains(principals.GetSubjects(), subject) && t.isAppointmentDormant(entitlementID, subject, getIDs) {
		return &pb.Principals{Groups: principals.Groups, StoredGroups: principals.StoredGroups}
	}
	return principals
}

// IsDelegate reports whether the delegates of source match subject, other than by a name whose appointment is dormant.
func (t PersonTable) IsDelegate(source entity.Entitlement, subject string) bool {
	patterns := source.GetDelegates()
	if slices.Contains(patterns, subject) && t.isAppointmentDormant(source.EntitlementId, subject, Dormancy.GetDelegateEntitlementIds) {
		patterns = slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool { return pattern == subject })
	}
	return model.MatchesNamePattern(patterns, subject)
}

// IsAuthorDormant reports whether source, which has an issuer, was defined by an earlier holder of its author's name.
func (t PersonTable) IsAuthorDormant(source entity.Entitlement) bool {
	return t.view.HasRule(migration.DormancyCoversEveryAppointment) &&
		t.isAppointmentDormant(source.EntitlementId, source.ResolveAuthor().Subject, Dormancy.GetIssuerEntitlementIds)
}

func (t PersonTable) isAppointmentDormant(entitlementID, subject string, getIDs func(Dormancy) []string) bool {
	return slices.ContainsFunc(t.ListSubjectDormancies(subject), func(dormancy Dormancy) bool {
		return entity.ContainsSorted(getIDs(dormancy), entitlementID)
	})
}

// PutDormancy stores dormancy beside those that other activations have made of the same subject.
func (w PersonWriter) PutDormancy(dormancy Dormancy) {
	w.replaceDormancy(dormancy, dormancy.StoredDormancy)
}

// DeleteDormancies undoes PutDormancy for each of dormancies.
func (w PersonWriter) DeleteDormancies(dormancies []Dormancy) {
	for _, dormancy := range dormancies {
		w.replaceDormancy(dormancy)
	}
}

func (w PersonWriter) replaceDormancy(replaced Dormancy, replacements ...*wire.StoredDormancy) {
	key, stored := newProvisioningKey(infixDormancy, replaced.NameKey), &wire.StoredDormancies{}
	w.view.getValue(key, stored)
	isReplaced := func(other *wire.StoredDormancy) bool { return other.Rights.Index == replaced.Rights.Index }
	stored.Dormancies = append(slices.DeleteFunc(stored.Dormancies, isReplaced), replacements...)
	slices.SortFunc(stored.Dormancies, func(a, b *wire.StoredDormancy) int { return cmp.Compare(a.Rights.Index, b.Rights.Index) })
	if len(stored.Dormancies) == 0 {
		w.transaction.deleteValue(key)
	} else {
		w.transaction.putValue(key, stored)
	}
}

// IndexUnconfirmedPerson must follow a change of the unconfirmed activations of a user of person.
func (w PersonWriter) IndexUnconfirmedPerson(person *pb.Person) {
	if key := newProvisioningKey(infixUnconfirmedPerson, person.PersonId); slices.ContainsFunc(w.ListUsers(person), w.IsUnconfirmed) {
		w.transaction.putKey(key)
	} else {
		w.transaction.deleteKey(key)
	}
}

// RemoveDormantRole removes scopes, or all if there are none, from a dormant role of subject. It reports whether that changed anything.
func (w PersonWriter) RemoveDormantRole(subject, role string, scopes []string) (isChanged bool) {
	dormancies, isMatch := w.listRoleDormancies(subject)
	for _, dormancy := range dormancies {
		previousSize := dormancy.SizeVT()
		dormancy.Rights.Roles = slices.DeleteFunc(dormancy.Rights.Roles, func(binding *pb.RoleBinding) bool {
			if binding.Role != role || !isMatch(dormancy, binding) {
				return false
			}
			binding.Scopes = slices.DeleteFunc(binding.Scopes, func(scope *pb.RoleScope) bool {
				return len(scopes) == 0 || slices.Contains(scopes, scope.Resource)
			})
			return len(binding.Scopes) == 0
		})
		if dormancy.SizeVT() < previousSize {
			w.PutDormancy(dormancy)
			isChanged = true
		}
	}
	return isChanged
}

// RecordAppointments accompanies the update of an entitlement. A subject that the update adds
// is appointed for its present holder, even if the same right of an earlier holder is dormant.
func (w PersonWriter) RecordAppointments(previous, updated entity.Entitlement) {
	recordAdditions := func(previousSubjects, subjects []string, selectIDs func(Dormancy) *[]string) {
		for _, subject := range subjects {
			if entity.ContainsSorted(previousSubjects, subject) {
				continue
			}
			for _, dormancy := range w.ListSubjectDormancies(subject) {
				ids := selectIDs(dormancy)
				if index, isDormant := slices.BinarySearch(*ids, updated.EntitlementId); isDormant {
					*ids = slices.Delete(*ids, index, index+1)
					w.PutDormancy(dormancy)
				}
			}
		}
	}
	recordAdditions(previous.GetRequesters().GetSubjects(), updated.GetRequesters().GetSubjects(),
		func(dormancy Dormancy) *[]string { return &dormancy.RequesterEntitlementIds })
	recordAdditions(previous.GetApprovers().GetSubjects(), updated.GetApprovers().GetSubjects(),
		func(dormancy Dormancy) *[]string { return &dormancy.ApproverEntitlementIds })
	recordAdditions(entity.SortDistinct(previous.GetDelegates()), updated.GetDelegates(),
		func(dormancy Dormancy) *[]string { return &dormancy.DelegateEntitlementIds })
	recordAdditions([]string{previous.ResolveAuthor().GetSubject()}, []string{updated.ResolveAuthor().GetSubject()},
		func(dormancy Dormancy) *[]string { return &dormancy.IssuerEntitlementIds })
}
