package tables

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// Dormancy is the stored form of the dormant rights of one subject.
type Dormancy struct {
	*wire.StoredDormancy
	NameKey string
}

// FindDormancy returns the dormant rights of subject.
func (t PersonTable) FindDormancy(subject string) (_ Dormancy, exists bool) {
	if !t.view.HasRule(migration.UncertainHolderHasDormantRights) {
		return Dormancy{}, false
	}
	stored := &wire.StoredDormancy{}
	nameKey := t.findByNameKey(infixDormancy, subject, stored)
	return Dormancy{stored, nameKey}, nameKey != ""
}

// ListDormancies returns the dormant rights of the subjects of person.
func (t PersonTable) ListDormancies(person *pb.Person) (dormancies []Dormancy) {
	for _, subject := range person.GetDirectorySubjects() {
		if dormancy, exists := t.FindDormancy(subject); exists {
			dormancies = append(dormancies, dormancy)
		}
	}
	return dormancies
}

// ListDormantRoles returns the dormant role bindings of subject or, if that is empty, all.
func (t PersonTable) ListDormantRoles(subject string) (bindings []*pb.RoleBinding) {
	if subject != "" {
		dormancy, _ := t.FindDormancy(subject)
		return slices.DeleteFunc(dormancy.GetRights().GetRoles(), func(binding *pb.RoleBinding) bool { return binding.Subject != subject })
	}
	t.view.scanPrefix(newProvisioningKey(infixDormancy, ""), func(key, value []byte) bool {
		var stored wire.StoredDormancy
		t.view.decodeValue(key, value, &stored)
		bindings = append(bindings, stored.GetRights().GetRoles()...)
		return true
	})
	return bindings
}

// OmitDormantSubject takes the requesters or the approvers of the entitlement with entitlementID.
// If they name subject and that right is dormant, it returns only their groups.
func (t PersonTable) OmitDormantSubject(principals *pb.Principals, entitlementID, subject string) *pb.Principals {
	if slices.Contains(principals.GetSubjects(), subject) {
		if dormancy, _ := t.FindDormancy(subject); slices.Contains(dormancy.GetRights().GetEntitlementIds(), entitlementID) {
			return &pb.Principals{Groups: principals.Groups, StoredGroups: principals.StoredGroups}
		}
	}
	return principals
}

// PutDormancy stores the dormant rights of a subject that belongs to a stored person.
func (w PersonWriter) PutDormancy(dormancy Dormancy) {
	w.transaction.putValue(newProvisioningKey(infixDormancy, dormancy.NameKey), dormancy.StoredDormancy)
	w.indexUnconfirmedPerson(w.FindPerson(dormancy.Rights.Subject))
}

// DeleteDormancy deletes the dormant rights of subject, if there are any.
func (w PersonWriter) DeleteDormancy(subject string) {
	if dormancy, exists := w.FindDormancy(subject); exists {
		w.transaction.deleteValue(newProvisioningKey(infixDormancy, dormancy.NameKey))
		w.indexUnconfirmedPerson(w.FindPerson(subject))
	}
}

func (w PersonWriter) indexUnconfirmedPerson(person *pb.Person) {
	if key := newProvisioningKey(infixUnconfirmedPerson, person.PersonId); len(w.ListDormancies(person)) > 0 {
		w.transaction.putKey(key)
	} else {
		w.transaction.deleteKey(key)
	}
}

// RemoveDormantRole removes scopes, or all if there are none, from a dormant role of subject. It reports whether that changed anything.
func (w PersonWriter) RemoveDormantRole(subject, role string, scopes []string) (isChanged bool) {
	dormancy, exists := w.FindDormancy(subject)
	if !exists {
		return false
	}
	dormancy.Rights.Roles = slices.DeleteFunc(dormancy.Rights.Roles, func(binding *pb.RoleBinding) bool {
		if binding.Subject != subject || binding.Role != role {
			return false
		}
		scopeCount := len(binding.Scopes)
		binding.Scopes = slices.DeleteFunc(binding.Scopes, func(scope *pb.RoleScope) bool {
			return len(scopes) == 0 || slices.Contains(scopes, scope.Resource)
		})
		isChanged = scopeCount == 0 || len(binding.Scopes) < scopeCount
		return len(binding.Scopes) == 0
	})
	if isChanged {
		w.PutDormancy(dormancy)
	}
	return isChanged
}
