package replay

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/writes/accesscontrol"
)

// lostAuthors finds the entitlements that a lost removal may have stopped. An issuer that widens an entitlement
// becomes its author, and the entitlement stops granting when its author may no longer issue it.
type lostAuthors struct {
	// updatersByID has the callers of each entitlement's lost updates.
	updatersByID map[string][]*pb.AuditCaller
	// removedSubjectsByID has one such caller whose authority a later lost write may have ended.
	removedSubjectsByID map[string]string
}

func (a lostAuthors) addRecord(record *pb.AuditRecord) {
	for _, call := range record.GetCalls() {
		for _, event := range call.GetEvents() {
			if event.ErrorReason == "" {
				a.addEvent(call.GetCaller(), event)
			}
		}
	}
}

func (a lostAuthors) addEvent(caller *pb.AuditCaller, event *pb.AuditEvent) {
	if change := event.GetChange(); change.GetKind() == pb.Change_ENTITLEMENT_UPDATED {
		a.updatersByID[change.EntitlementId] = append(a.updatersByID[change.EntitlementId], caller)
	}
	isAffected := newIssuerMatcher(event.GetWrite())
	if isAffected == nil {
		return
	}
	for id, updaters := range a.updatersByID {
		if index := slices.IndexFunc(updaters, isAffected); index >= 0 {
			a.removedSubjectsByID[id] = updaters[index].GetSubject()
		}
	}
}

// newIssuerMatcher matches the callers whose authority as an issuer write may end. It returns nil if there can be none.
func newIssuerMatcher(write *pb.Write) func(*pb.AuditCaller) bool {
	switch operation := write.GetOperation().(type) {
	case *pb.Write_SuspendSubject:
		return func(c *pb.AuditCaller) bool {
			return strings.EqualFold(c.GetSubject(), operation.SuspendSubject.GetSubject())
		}
	case *pb.Write_RemoveRole:
		removal := operation.RemoveRole
		if role, _ := access.ParseRole(removal.GetRole()); role == access.RoleIssuer {
			return func(c *pb.AuditCaller) bool {
				return c.GetSubject() == removal.Subject || slices.Contains(c.GetGroups(), removal.Group)
			}
		}
	case *pb.Write_RevokeCertificate:
		serialNumber, _ := accesscontrol.ParseSerialNumber(operation.RevokeCertificate.GetSerialNumber()) // The write has succeeded.
		return func(c *pb.AuditCaller) bool { return len(c.GetGroups()) > 0 && c.CertificateSerial == serialNumber }
	case *pb.Write_RetireAuthority:
		// An author depends on its certificate only through a group in it. Audit records do not name a certificate's authority.
		return func(c *pb.AuditCaller) bool { return len(c.GetGroups()) > 0 && c.CertificateSerial != "" }
	}
	return nil
}

// checkEntitlementAuthors fails the replay for each such entitlement until the operator has revoked or updated it.
// An export does not show whether an update changed the author, and a needless revocation would end valid access.
func (r *replay) checkEntitlementAuthors(ctx context.Context) error {
	removedSubjectsByID := r.lost.authors.removedSubjectsByID
	for _, id := range slices.Sorted(maps.Keys(removedSubjectsByID)) {
		if r.own.updatedEntitlementIDs[id] {
			continue
		}
		response, err := r.cluster.ListEntitlements(ctx, &pb.ListEntitlementsRequest{Entitlement: id})
		if err != nil {
			return err
		}
		for _, entitlement := range response.GetEntitlements() {
			if response.Refusals[entitlement.Name] == "" {
				r.failures = append(r.failures, fmt.Errorf("entitlement %q may have stopped granting, because %q updated it and then lost "+
					`its authority; run "grantd entitlement revoke", or keep it with "grantd entitlement update"`,
					entitlement.Name, removedSubjectsByID[id]))
			}
		}
	}
	return nil
}
