package state

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/wire"
)

// GetAuditHead returns the end and the retention of the audit log.
func (s *Summary) GetAuditHead() auditlog.Head { return s.audit.GetHead(s.historyID) }

// OpenAuditLog returns a reader of the snapshot's audit log, which authorizes nothing. It is valid until r is closed.
func (r *Reader) OpenAuditLog() *auditlog.Reader {
	log := r.newAuditReader(r.archive)
	log.Cascades = newCascadeResolver(r)
	return log
}

// QueryAudit returns one page of audit events, newest first.
func (r *Reader) QueryAudit(caller *wire.Caller, request *pb.QueryAuditRequest) (*pb.QueryAuditResponse, error) {
	query, refusal := newAuditQuery(r.summary.Access, caller, r.excludeFormerHolders(caller, request))
	if refusal == nil && request.GetIncludeInherited() {
		query.StartsByGroup, refusal = r.findAuditedGroups(query)
	}
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	log := r.OpenAuditLog()
	response, refusal := log.SearchPage(query)
	r.setError(log.GetError())
	// Records never change, so the page waits only for the release of its newest.
	var newestIndex uint64
	if len(response.GetMatches()) > 0 {
		newestIndex = response.Matches[0].Index
	}
	return response, r.finishQuery(newestIndex, refusal)
}

func newAuditQuery(policy *access.Policy, caller *wire.Caller, request *pb.QueryAuditRequest) (auditlog.Query, *apierror.Error) {
	pageSize, failure := resolvePageSize(request.GetPageSize())
	failure = cmp.Or(failure, validateFilters(request.GetSubject(), request.GetResource()),
		validateTimestamp("start_time", request.GetStartTime()), validateTimestamp("end_time", request.GetEndTime()))
	if request.GetGroup() != "" {
		failure = cmp.Or(failure, validateStoredName(groupField, request.GetGroup()))
	}
	query := auditlog.Query{Request: request, Subject: request.GetSubject(), PageSize: pageSize}
	if query.IsRestricted = !policy.HasRole(caller, access.RoleAuditor); query.IsRestricted {
		// After a restore has lowered the floor, a former holder's record can have a later time than the reuse.
		query.MinIndex = policy.GetReuse(caller.GetSubject()).Index + 1
		if query.Subject = cmp.Or(query.Subject, caller.GetSubject()); query.Subject != caller.GetSubject() {
			failure = cmp.Or(failure, policy.RequireRole(caller, access.RoleAuditor, "read the audit events of other subjects"))
		}
	}
	return query, failure
}

// ExportAudit returns one page of whole records, oldest first.
func (r *Reader) ExportAudit(caller *wire.Caller, request *pb.ExportAuditRequest) (*pb.ExportAuditResponse, error) {
	if refusal := r.summary.Access.RequireRole(caller, access.RoleAuditor, "export the audit log"); refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	log := r.OpenAuditLog()
	response, refusal := log.ExportPage(request)
	r.setError(log.GetError())
	if err := r.finishQuery(r.summary.Index, refusal); err != nil {
		return nil, err
	}
	return response, nil
}
