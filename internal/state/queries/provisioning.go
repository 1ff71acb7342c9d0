package queries

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

const maxFilterValueCount = 1000

func validateEntryFilter(request *pb.ListDirectoryEntriesRequest) *apierror.Error {
	switch attribute, valueCount := request.GetAttribute(), len(request.GetValues()); {
	case attribute < 0 || attribute > pb.DirectoryEntry_TARGET || attribute == 0 && valueCount > 0:
		return apierror.NewInvalid("attribute", "is %s, expected ENTRY_ID, NAME, EXTERNAL_ID or TARGET", attribute)
	case valueCount > maxFilterValueCount:
		return apierror.NewForField(apierror.LimitExceeded, "values", "has %d elements, and the limit is %d", valueCount, maxFilterValueCount)
	case request.GetAssignedGroup() != "" && request.GetKind() != pb.DirectoryEntry_USER:
		return apierror.NewInvalid("assigned_group", "needs the kind USER, and the kind is %s", request.GetKind())
	}
	return validation.ValidateEntryKind("kind", request.GetKind())
}

// ListDirectoryEntries returns one page of the entries of a kind.
func (r *Reader) ListDirectoryEntries(
	caller *wire.Caller,
	request *pb.ListDirectoryEntriesRequest,
) (*pb.ListDirectoryEntriesResponse, error) {
	pageSize, refusal := resolvePageSize(request.GetPageSize())
	refusal = cmp.Or(refusal, validateEntryFilter(request), r.summary.Access.Authorize(caller, access.ReadDirectory, access.Cluster))
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	entries := r.view.GetEntryTable(request.Kind)
	listPage := entries.ListAllEntries
	if request.Attribute != pb.DirectoryEntry_ATTRIBUTE_UNSPECIFIED {
		listPage = entries.ListEntriesByValue
	} else if request.AssignedGroup != "" {
		listPage = entries.ListAssignedEntries
	}
	response := listPage(request, pageSize)
	response.Index = r.summary.Index
	if request.Kind == pb.DirectoryEntry_USER && request.Attribute == pb.DirectoryEntry_TARGET && len(request.Values) == 1 &&
		len(response.Entries) == 1 {
		response.AssignedGroups = slices.DeleteFunc(r.view.GetAssignments(response.Entries[0].EntryId).Groups, func(group string) bool {
			return r.view.Groups.GetGroup(group).DeletedIndex != 0
		})
	}
	if request.Kind == pb.DirectoryEntry_USER && request.Attribute == pb.DirectoryEntry_TARGET {
		for _, subject := range request.Values {
			if index := r.summary.Access.GetReuse(subject).Index; index != 0 {
				response.Reuses = append(response.Reuses, &pb.SubjectReuse{Subject: subject, Index: index})
			}
		}
	}
	return response, r.finishQuery(r.summary.Index, nil)
}
