package queries

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// ListRoles returns role bindings sorted by subject and role, and then those of groups. Anyone may list their own.
func (r *Reader) ListRoles(caller *wire.Caller, request *pb.ListRolesRequest) (*pb.ListRolesResponse, error) {
	if request.GetSubject() != caller.GetSubject() {
		if refusal := r.summary.Access.RequireRole(caller, access.RoleAuditor, "list the roles of other subjects"); refusal != nil {
			return nil, r.finishQuery(0, refusal)
		}
	}
	return &pb.ListRolesResponse{
		Bindings:        r.summary.Access.ListBindings(request.GetSubject()),
		DormantBindings: r.view.GetPersonTable().ListDormantRoles(request.GetSubject()),
	}, r.finishQuery(0, nil)
}

// WhoAmI describes caller.
func (r *Reader) WhoAmI(caller *wire.Caller, _ *pb.WhoAmIRequest) (*pb.WhoAmIResponse, error) {
	return &pb.WhoAmIResponse{
		Subject: caller.GetSubject(), Groups: caller.GetGroups(), Roles: r.summary.Access.ListRoleNames(caller),
		CertificateSerial:   caller.GetCertificateSerial(),
		CredentialExpiresAt: model.Time(caller.GetNotAfterUnixNanos()).ToProto(), TimeFloor: r.summary.Floor.ToProto(),
	}, r.finishQuery(0, nil)
}

// ListSuspendedSubjects returns the suspended subjects in lexical order.
func (r *Reader) ListSuspendedSubjects(caller *wire.Caller, _ *pb.ListSuspendedSubjectsRequest) (*pb.ListSuspendedSubjectsResponse, error) {
	if err := r.finishQuery(0, r.summary.Access.RequireRole(caller, access.RoleAuditor, "list suspended subjects")); err != nil {
		return nil, err
	}
	return &pb.ListSuspendedSubjectsResponse{Subjects: r.summary.Access.ListSuspendedSubjects()}, nil
}

// ListRevokedCertificates returns the revoked serial numbers in lexical order.
func (r *Reader) ListRevokedCertificates(
	caller *wire.Caller,
	_ *pb.ListRevokedCertificatesRequest,
) (*pb.ListRevokedCertificatesResponse, error) {
	if err := r.finishQuery(0, r.summary.Access.RequireRole(caller, access.RoleAuditor, "list revoked certificates")); err != nil {
		return nil, err
	}
	return &pb.ListRevokedCertificatesResponse{SerialNumbers: r.summary.Access.ListRevokedSerialNumbers()}, nil
}

// resolveListedCaller returns the caller that a list is about: caller itself, or for an auditor
// the subject in the request's field. The groups of that subject's credentials are unknown.
func (r *Reader) resolveListedCaller(caller *wire.Caller, field, subject string) (*wire.Caller, *apierror.Error) {
	if subject == "" || subject == caller.GetSubject() {
		return caller, nil
	}
	return &wire.Caller{Subject: subject},
		cmp.Or(model.ValidateSubject(field, subject), r.summary.Access.RequireRole(caller, access.RoleAuditor, "list what another subject has"))
}
