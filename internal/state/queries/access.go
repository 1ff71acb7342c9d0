package queries

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// ListRoles returns role bindings sorted by subject and role, and then those of groups. Anyone may list their own.
func (r *Reader) ListRoles(caller *wire.Caller, request *pb.ListRolesRequest) (*pb.ListRolesResponse, error) {
	if request.GetSubject() != caller.GetSubject() {
		if refusal := r.summary.Access.Authorize(caller, access.ListAnyRoles, access.Cluster); refusal != nil {
			return nil, r.finishQuery(0, refusal)
		}
	}
	type listedBinding struct {
		*pb.RoleBinding
		key    string
		target *[]*pb.RoleBinding
	}
	response := &pb.ListRolesResponse{}
	var listed []listedBinding
	addBindings := func(section string, target *[]*pb.RoleBinding, bindings []*pb.RoleBinding) {
		for _, b := range bindings {
			// Hexadecimal keeps the order, and makes the separators printable.
			key := hex.EncodeToString([]byte(strings.Join([]string{section, b.Group, b.Subject, b.Role}, "\x00")))
			listed = append(listed, listedBinding{b, key, target})
		}
	}
	addBindings("active", &response.Bindings, r.summary.Access.ListBindings(request.GetSubject()))
	addBindings("dormant", &response.DormantBindings, r.view.GetPersonTable().ListDormantRoles(request.GetSubject()))
	slices.SortFunc(listed, func(a, b listedBinding) int { return cmp.Compare(a.key, b.key) })
	selected, nextToken, refusal := selectPage(listed, request, func(b listedBinding) (string, int) { return b.key, b.SizeVT() })
	for _, b := range selected {
		*b.target = append(*b.target, b.RoleBinding)
	}
	response.NextPageToken = nextToken
	return response, r.finishQuery(0, refusal)
}

// WhoAmI describes caller.
func (r *Reader) WhoAmI(caller *wire.Caller, _ *pb.WhoAmIRequest) (*pb.WhoAmIResponse, error) {
	return &pb.WhoAmIResponse{
		Subject: caller.GetSubject(), Groups: caller.GetGroups(), Roles: r.summary.Access.ListRoleNames(caller),
		ScopedRoles:         r.summary.Access.ListScopedRoles(caller),
		CertificateSerial:   caller.GetCertificateSerial(),
		CredentialExpiresAt: model.Time(caller.GetNotAfterUnixNanos()).ToProto(), TimeFloor: r.summary.Floor.ToProto(),
	}, r.finishQuery(0, nil)
}

// ListSuspendedSubjects returns the suspended subjects in lexical order.
func (r *Reader) ListSuspendedSubjects(
	caller *wire.Caller,
	request *pb.ListSuspendedSubjectsRequest,
) (*pb.ListSuspendedSubjectsResponse, error) {
	if err := r.finishQuery(0, r.summary.Access.Authorize(caller, access.ListSuspendedSubjects, access.Cluster)); err != nil {
		return nil, err
	}
	selected, nextToken, refusal := selectPage(r.summary.Access.ListSuspendedSubjects(), request, describeName)
	response := &pb.ListSuspendedSubjectsResponse{Subjects: selected, NextPageToken: nextToken}
	for _, subject := range selected {
		if r.summary.Access.FindSuspendedSpelling(subject) != "" {
			response.AnyCaseSubjects = append(response.AnyCaseSubjects, subject)
		}
	}
	return response, r.finishQuery(0, refusal)
}

// ListRevokedCertificates returns the revoked serial numbers in lexical order.
func (r *Reader) ListRevokedCertificates(
	caller *wire.Caller,
	request *pb.ListRevokedCertificatesRequest,
) (*pb.ListRevokedCertificatesResponse, error) {
	if err := r.finishQuery(0, r.summary.Access.Authorize(caller, access.ListRevokedCertificates, access.Cluster)); err != nil {
		return nil, err
	}
	selected, nextToken, refusal := selectPage(r.summary.Access.ListRevokedSerialNumbers(), request, describeName)
	return &pb.ListRevokedCertificatesResponse{SerialNumbers: selected, NextPageToken: nextToken}, r.finishQuery(0, refusal)
}
