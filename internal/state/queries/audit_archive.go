package queries

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/wire"
)

// QueryAuditArchive is QueryAudit for an archive without a state, whose newest segment is last. It authorizes nothing.
func QueryAuditArchive(archive auditlog.Archive, last *wire.SegmentHeader, request *pb.QueryAuditRequest) (*pb.QueryAuditResponse, error) {
	if request.GetIncludeInherited() {
		return nil, apierror.NewInvalid("include_inherited", "needs the cluster's state, which an archive lacks")
	}
	query, refusal := parseAuditQuery(request)
	if refusal != nil {
		return nil, refusal
	}
	response, refusal := auditlog.NewArchiveReader(archive, last).SearchPage(query)
	if refusal != nil {
		return nil, refusal
	}
	return response, nil
}
