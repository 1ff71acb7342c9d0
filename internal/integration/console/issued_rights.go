package console

import (
	"cmp"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// addIndirectRecords adds what write has given other than by a grant of its own, unless that has ended:
// a role, the administration of a group, or access that a later write has granted.
func (b subjectViewBuilder) addIndirectRecords(issued *issuedRecords, event *pb.AuditEvent) error {
	switch write, change := event.GetWrite(), event.GetChange(); {
	case write.GetAddRole() != nil:
		return b.addIssuedRole(issued, write.GetAddRole())
	case write.GetCreateGroup() != nil:
		return b.addAppointments(issued, write.GetCreateGroup().GetGroup(), write.GetCreateGroup().GetAdmins())
	case write.GetAddGroupAdmin() != nil:
		request := write.GetAddGroupAdmin()
		return b.addAppointments(issued, request.GetGroup(),
			&pb.Principals{Subjects: []string{request.GetSubject()}, Groups: []string{request.GetCredentialGroup()}})
	case change.GetKind() == pb.Change_REQUEST_APPROVED:
		request, err := b.records.getRequest(change.GetRequestId())
		if request.GetGrantId() == "" {
			return err
		}
		return b.addIssuedRecord(issued, &pb.Change{GrantId: request.GetGrantId()})
	default:
		return nil
	}
}

// hasIndirectRecords selects the events of addIndirectRecords.
func hasIndirectRecords(event *pb.AuditEvent) bool {
	write := event.GetWrite()
	return event.GetErrorReason() == "" && (write.GetAddRole() != nil || write.GetCreateGroup() != nil || write.GetAddGroupAdmin() != nil ||
		event.GetChange().GetKind() == pb.Change_REQUEST_APPROVED)
}

func (r *issuedRecords) addRight(format string, arguments ...any) {
	if text := fmt.Sprintf(format, arguments...); !slices.Contains(r.Rights, text) {
		r.Rights = append(r.Rights, text)
	}
}

func (b subjectViewBuilder) addIssuedRole(issued *issuedRecords, request *pb.RoleRequest) error {
	bindings, err := b.records.listRoles(request.GetSubject())
	for _, binding := range bindings {
		if binding.GetRole() == request.GetRole() && binding.GetSubject() == request.GetSubject() && binding.GetGroup() == request.GetGroup() {
			issued.addRight("%s has the role %s", cmp.Or(binding.GetSubject(), binding.GetGroup()), binding.GetRole())
		}
	}
	return err
}

func (b subjectViewBuilder) addAppointments(issued *issuedRecords, group string, appointed *pb.Principals) error {
	response, err := b.groups.ListGroups(b.request.Context(), &pb.ListGroupsRequest{Group: group})
	for _, present := range response.GetGroups() {
		for _, name := range slices.Concat(present.GetAdmins().GetSubjects(), present.GetAdmins().GetGroups()) {
			if slices.Contains(appointed.GetSubjects(), name) || slices.Contains(appointed.GetGroups(), name) {
				issued.addRight("%s administers the group %s", name, group)
			}
		}
	}
	return err
}

// addElevations adds the running access under entitlements.
func (b subjectViewBuilder) addElevations(issued *issuedRecords, entitlements []*pb.Entitlement) error {
	if len(entitlements) == 0 || !b.GetAuthority().IsAuditor {
		return nil
	}
	requests, err := fetchMatches(
		b.records.newRequestFetcher(&pb.ListRequestsRequest{Scope: pb.ListRequestsRequest_ALL}),
		func(r *pb.AccessRequest) bool {
			return r.GetState() == pb.AccessRequest_ACTIVE &&
				slices.ContainsFunc(entitlements, func(e *pb.Entitlement) bool { return e.GetEntitlementId() == r.GetEntitlementId() })
		},
	)
	issued.IsTruncated = issued.IsTruncated || requests.NextPageToken != "" || len(requests.Items) > pageSize
	for _, request := range requests.Items[:min(len(requests.Items), pageSize)] {
		err = cmp.Or(err, b.addIssuedRecord(issued, &pb.Change{GrantId: request.GetGrantId()}))
	}
	return err
}
