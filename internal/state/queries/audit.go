package queries

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/cascade"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

// OpenAuditLog returns a reader of the snapshot's audit log, which authorizes nothing. It is valid until r is closed.
func (r *Reader) OpenAuditLog() *auditlog.Reader {
	log := r.view.NewAuditReader(r.archive)
	log.Cascades, log.Grants, log.Histories = cascade.NewResolver(r.view), grantSource{r.view}, &r.histories.inheritance
	return log
}

// QueryAudit returns one page of audit events, newest first.
func (r *Reader) QueryAudit(caller *wire.Caller, request *pb.QueryAuditRequest) (*pb.QueryAuditResponse, error) {
	query, refusal := newAuditQuery(r.summary.Access, caller, r.visibility.excludeFormerUsers(caller, request))
	if refusal == nil && request.GetIncludeInherited() {
		r.changedIndex, refusal = r.summary.Index, requireMember(query.Subject+request.GetGroup())
	}
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	log := r.OpenAuditLog()
	response, refusal := log.SearchPage(query)
	r.view.SetError(log.GetError())
	for index, match := range response.GetMatches() {
		if query.IsRestricted && match.GetCaller().GetSubject() != caller.GetSubject() {
			response.Matches[index] = hideRemovalReason(match)
		}
	}
	// Records never change, so the page waits only for the release of its newest.
	var newestIndex uint64
	if len(response.GetMatches()) > 0 {
		newestIndex = response.Matches[0].Index
	}
	if err := r.finishQuery(newestIndex, refusal); err != nil {
		return nil, err
	}
	log.SaveSearch()
	return response, nil
}

// hideRemovalReason returns match without the reason for a removal, which is for auditors.
func hideRemovalReason(match *pb.AuditMatch) *pb.AuditMatch {
	match = proto.CloneOf(match)
	switch operation := match.GetEvent().GetWrite().GetOperation().(type) {
	case *pb.Write_Revoke:
		operation.Revoke.Reason = ""
	case *pb.Write_RemoveMember:
		operation.RemoveMember.Reason = ""
	case *pb.Write_RevokeSubject:
		operation.RevokeSubject.Reason = ""
	case *pb.Write_SuspendSubject:
		operation.SuspendSubject.Reason = ""
	case *pb.Write_DeleteGroup:
		operation.DeleteGroup.Reason = ""
	default:
		return match
	}
	match.Reason = ""
	return match
}

// parseAuditQuery validates request, and authorizes nothing.
func parseAuditQuery(request *pb.QueryAuditRequest) (auditlog.Query, *apierror.Error) {
	pageSize, failure := resolvePageSize(request.GetPageSize())
	failure = cmp.Or(failure, validateFilters(request.GetSubject(), request.GetResource()),
		validation.ValidateTimestamp("start_time", request.GetStartTime()), validation.ValidateTimestamp("end_time", request.GetEndTime()))
	if group := request.GetGroup(); group != "" && group != model.EveryoneGroup {
		failure = cmp.Or(failure, validation.ValidateStoredName(validation.GroupField, group))
	}
	return auditlog.Query{Request: request, Subject: request.GetSubject(), PageSize: pageSize}, failure
}

func newAuditQuery(policy *access.Policy, caller *wire.Caller, request *pb.QueryAuditRequest) (auditlog.Query, *apierror.Error) {
	query, failure := parseAuditQuery(request)
	permission := policy.ResolvePermission(caller, access.ReadAnyAuditEvents)
	query.IsRestricted = permission.IsEmpty() || !permission.IsUnlimited && query.Subject == caller.GetSubject()
	if !query.IsRestricted && !permission.IsUnlimited {
		query.Scope = &permission
		if request.GetIncludeInherited() {
			failure = cmp.Or(failure, apierror.NewForField(apierror.PermissionDenied, includeInheritedField,
				"reads the memberships of all tenants, so it requires the auditor role without scopes"))
		}
	}
	if query.IsRestricted {
		// After a restore has lowered the floor, a former user's record can have a later time than the reuse.
		query.MinIndex = policy.GetReuse(caller.GetSubject()).Index + 1
		query.Subject = cmp.Or(query.Subject, caller.GetSubject())
		if query.Subject != caller.GetSubject() {
			failure = cmp.Or(failure, policy.Authorize(caller, access.ReadAnyAuditEvents, access.Cluster))
		}
	}
	return query, failure
}

// ExportAudit returns one page of whole records, oldest first.
func (r *Reader) ExportAudit(caller *wire.Caller, request *pb.ExportAuditRequest) (*pb.ExportAuditResponse, error) {
	if refusal := r.summary.Access.Authorize(caller, access.ExportAudit, access.Cluster); refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	log := r.OpenAuditLog()
	response, refusal := log.ExportPage(request)
	r.view.SetError(log.GetError())
	if err := r.finishQuery(r.summary.Index, refusal); err != nil {
		return nil, err
	}
	return response, nil
}
