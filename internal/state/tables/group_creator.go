package tables

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// RecordCreatorAppointment stores whether an admin made the creator of group one of its administrators.
// Otherwise a provisioner has appointed itself.
func (w GroupWriter) RecordCreatorAppointment(group string, isByAdmin bool) {
	if w.transaction.HasRule(migration.CreatorsNeedProvisionerRole) {
		w.transaction.putValue(newProvisioningKey(infixCreatorAppointment, group), &wire.StoredCreatorAppointment{ByAdmin: isByAdmin})
	}
}

// isFormerProvisioner reports whether caller made itself an administrator of group through a role that it no longer has.
func (t GroupTable) isFormerProvisioner(caller *wire.Caller, group *pb.Group) bool {
	if caller.GetSubject() != group.Creator || !t.view.HasRule(migration.CreatorsNeedProvisionerRole) ||
		t.view.Summary.Access.IsAuthorized(caller, access.CreateGroup, access.Cluster) {
		return false
	}
	var appointment wire.StoredCreatorAppointment
	if t.view.getValue(newProvisioningKey(infixCreatorAppointment, group.Name), &appointment) {
		return !appointment.ByAdmin
	}
	// Format 2 did not record the appointment, so the rule covers its provisioned groups.
	return t.view.GetEntryTable(pb.DirectoryEntry_GROUP).GetEntry(pb.DirectoryEntry_TARGET, group.Name).Revision != 0
}
