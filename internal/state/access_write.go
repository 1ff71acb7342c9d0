package state

import (
	"cmp"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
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

func getRoleHolder(request *pb.RoleRequest) access.Principal {
	return access.Principal{Name: cmp.Or(request.GetGroup(), request.GetSubject()), IsGroup: request.GetGroup() != ""}
}

type addRoleOperation struct{ *pb.RoleRequest }

func (o addRoleOperation) validate() *apierror.Error {
	return cmp.Or(validateRoleRequest(o.RoleRequest), validateNewScopes(o.RoleRequest))
}

func (o addRoleOperation) findFormat2Feature() string { return findFormat2Role(o.RoleRequest) }

func (o addRoleOperation) execute(e *execution) *apierror.Error {
	if refusal := e.summary.Access.RequireRole(e.caller, access.RoleAdmin, "add a role"); refusal != nil {
		return refusal
	}
	role, _ := access.ParseRole(o.Role)
	holder := getRoleHolder(o.RoleRequest)
	scopes, refusal := addScopes(e.summary.Access.GetScopes(holder, role), o.RoleRequest)
	if refusal == nil {
		e.addRole(holder, role, scopes...)
	}
	return refusal
}

type removeRoleOperation struct{ *pb.RoleRequest }

func (o removeRoleOperation) validate() *apierror.Error { return validateRoleRequest(o.RoleRequest) }

func (o removeRoleOperation) findFormat2Feature() string { return findFormat2Role(o.RoleRequest) }

func (o removeRoleOperation) execute(e *execution) *apierror.Error {
	if refusal := e.summary.Access.RequireRole(e.caller, access.RoleAdmin, "remove a role"); refusal != nil {
		return refusal
	}
	role, _ := access.ParseRole(o.Role)
	if refusal := e.summary.Access.CheckNotLastAdmin(o.Subject); refusal != nil && role == access.RoleAdmin {
		return refusal
	}
	holder := getRoleHolder(o.RoleRequest)
	if scopes := e.summary.Access.GetScopes(holder, role); len(o.Scopes) > 0 {
		if remaining := omitScopes(scopes, o.Scopes); len(remaining) > 0 {
			e.recordRemoval(&pb.Removal{Matched: len(remaining) < len(scopes)})
			e.addRole(holder, role, remaining...)
			return nil
		}
	}
	e.recordRemoval(&pb.Removal{Matched: e.getMutableAccess().RemoveRole(holder, role)})
	e.deleteKey(newRoleKey(holder, role))
	return nil
}

func (o addRoleOperation) validateProposal() *apierror.Error {
	return cmp.Or(model.ValidateSubjectWildcards("subject", o.GetSubject()), model.ValidateSubjectWildcards("group", o.GetGroup()))
}

func (o removeRoleOperation) describeRemoval(_ *removalReporter, result *pb.WriteResult) *pb.Removal {
	removal := proto.CloneOf(result.GetRemoval())
	if removal == nil {
		return nil
	}
	holder := getRoleHolder(o.RoleRequest)
	role := strconv.Quote(o.Role)
	if len(o.Scopes) > 0 {
		role += " on " + model.Quote(strings.Join(o.Scopes, ", "))
	}
	if removal.Matched {
		return describeMatch(removal, "removed the role %s from %s", role, holder)
	}
	return describeNoMatch(`%s did not have the role %s; names are matched exactly, and "grantd role list" shows them`, holder, role)
}
