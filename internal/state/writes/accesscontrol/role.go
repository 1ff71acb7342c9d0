package accesscontrol

import (
	"cmp"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/removals"
)

func validateRoleRequest(request *pb.RoleRequest) *apierror.Error {
	role, failure := access.ParseRole(request.GetRole())
	if failure = cmp.Or(failure, validateScopes(request, role)); failure != nil {
		return failure
	}
	switch {
	case request.GetGroup() == "":
		return model.ValidateSubject("subject", request.GetSubject())
	case request.GetSubject() != "":
		return apierror.NewInvalid("group", "cannot be combined with subject")
	default:
		return model.ValidateSubject("group", request.GetGroup())
	}
}

func getRolePrincipal(request *pb.RoleRequest) access.Principal {
	return access.Principal{Name: cmp.Or(request.GetGroup(), request.GetSubject()), IsGroup: request.GetGroup() != ""}
}

type addRoleOperation struct{ *pb.RoleRequest }

// NewAddRole returns the operation of Write.AddRole.
func NewAddRole(request *pb.RoleRequest) execution.Operation {
	return addRoleOperation{request}
}

func (o addRoleOperation) ValidateRequest() *apierror.Error {
	return cmp.Or(validateRoleRequest(o.RoleRequest), validateNewScopes(o.RoleRequest))
}

func (o addRoleOperation) FindFormat2Feature() string { return findFormat2Role(o.RoleRequest) }

func (o addRoleOperation) FindFormat5Feature() string { return findFormat5Field(o.RoleRequest) }

func (o addRoleOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := cmp.Or(e.Authorize(access.AddRole, access.Cluster), checkNotUnscoped(e.Summary.Access, o.RoleRequest)); refusal != nil {
		return refusal
	}
	role, _ := access.ParseRole(o.Role)
	principal := getRolePrincipal(o.RoleRequest)
	scopes, refusal := addScopes(e.Summary.Access.GetScopes(principal, role), o.RoleRequest)
	if refusal == nil && e.HasRule(migration.NamePrefixesDoNotOverlap) && !e.Policy.HasCreatedNames(o.NamePrefix) {
		refusal = e.Summary.Access.TenantNames.CheckNewPrefix(namePrefixField, o.NamePrefix, o.Scopes)
	}
	if refusal = cmp.Or(refusal, e.Spellings.CheckRoleSpelling(o.Subject)); refusal == nil {
		e.Policy.AddRole(principal, role, scopes...)
		e.GetPersonWriter().RemoveDormantRole(o.Subject, o.Role, o.Scopes)
	}
	return refusal
}

type removeRoleOperation struct{ *pb.RoleRequest }

// NewRemoveRole returns the operation of Write.RemoveRole.
func NewRemoveRole(request *pb.RoleRequest) execution.Operation {
	return removeRoleOperation{request}
}

func (o removeRoleOperation) ValidateRequest() *apierror.Error {
	if o.GetNamePrefix() != "" {
		return apierror.NewInvalid(namePrefixField, "is valid only in AddRole; the removal of a scope also removes its prefix")
	}
	return validateRoleRequest(o.RoleRequest)
}

func (o removeRoleOperation) FindFormat2Feature() string { return findFormat2Role(o.RoleRequest) }

func (o removeRoleOperation) FindFormat5Feature() string { return findFormat5Field(o.RoleRequest) }

func (o removeRoleOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := cmp.Or(e.Authorize(access.RemoveRole, access.Cluster), checkNotUnscoped(e.Summary.Access, o.RoleRequest)); refusal != nil {
		return refusal
	}
	role, _ := access.ParseRole(o.Role)
	if refusal := e.Summary.CheckNotLastAdmin(o.Subject); refusal != nil && role == access.RoleAdmin {
		return refusal
	}
	principal := getRolePrincipal(o.RoleRequest)
	wasDormant := e.GetPersonWriter().RemoveDormantRole(o.Subject, o.Role, o.Scopes)
	if scopes := e.Summary.Access.GetScopes(principal, role); len(o.Scopes) > 0 {
		if remaining := omitScopes(scopes, o.Scopes); len(remaining) > 0 {
			e.RecordRemoval(&pb.Removal{Matched: len(remaining) < len(scopes) || wasDormant})
			e.Policy.AddRole(principal, role, remaining...)
			return nil
		}
	}
	e.RecordRemoval(&pb.Removal{Matched: e.Policy.RemoveRole(principal, role) || wasDormant})
	return nil
}

func (o addRoleOperation) ValidateProposal() *apierror.Error {
	return cmp.Or(model.ValidateSubjectWildcards("subject", o.GetSubject()), model.ValidateSubjectWildcards("group", o.GetGroup()))
}

func (o removeRoleOperation) DescribeRemoval(_ *removals.Reporter, result *pb.WriteResult) *pb.Removal {
	removal := proto.CloneOf(result.GetRemoval())
	if removal == nil {
		return nil
	}
	principal := getRolePrincipal(o.RoleRequest)
	role := strconv.Quote(o.Role)
	if len(o.Scopes) > 0 {
		role += " on " + model.Quote(strings.Join(o.Scopes, ", "))
	}
	if removal.Matched {
		return removals.DescribeMatch(removal, "removed the role %s from %s", role, principal)
	}
	return removals.DescribeNoMatch(`%s did not have the role %s; names are matched exactly, and "grantd role list" shows them`, principal,
		role)
}
