package state

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

const maxDirectoryValueCount = 1000

func validateDirectoryFilter(request *pb.ListDirectoryEntriesRequest) *apierror.Error {
	switch attribute, valueCount := request.GetAttribute(), len(request.GetValues()); {
	case attribute < 0 || attribute > pb.DirectoryEntry_TARGET || attribute == 0 && valueCount > 0:
		return apierror.NewInvalid("attribute", "is %s, expected ENTRY_ID, NAME, EXTERNAL_ID or TARGET", attribute)
	case valueCount > maxDirectoryValueCount:
		return apierror.NewForField(apierror.LimitExceeded, "values", "has %d elements, and the limit is %d", valueCount, maxDirectoryValueCount)
	case request.GetAssignedGroup() != "" && request.GetKind() != pb.DirectoryEntry_USER:
		return apierror.NewInvalid("assigned_group", "needs the kind USER, and the kind is %s", request.GetKind())
	}
	return validateDirectoryKind("kind", request.GetKind())
}

// ListDirectoryEntries returns one page of the entries of a kind.
func (r *Reader) ListDirectoryEntries(
	caller *wire.Caller,
	request *pb.ListDirectoryEntriesRequest,
) (*pb.ListDirectoryEntriesResponse, error) {
	pageSize, refusal := resolvePageSize(request.GetPageSize())
	if refusal = cmp.Or(refusal, validateDirectoryFilter(request)); !r.isAuditor(caller) {
		refusal = cmp.Or(refusal, r.summary.Access.RequireRole(caller, access.RoleProvisioner, "read the directory"))
	}
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	directory := directoryTable{r.storeReader, request.Kind}
	listPage := directory.listAllEntries
	if request.Attribute != pb.DirectoryEntry_ATTRIBUTE_UNSPECIFIED {
		listPage = directory.listEntriesByValue
	} else if request.AssignedGroup != "" {
		listPage = directory.listAssignedEntries
	}
	response := listPage(request, pageSize)
	return response, r.finishQuery(r.summary.Index, nil)
}

func (t directoryTable) listAllEntries(request *pb.ListDirectoryEntriesRequest, pageSize int) *pb.ListDirectoryEntriesResponse {
	response := &pb.ListDirectoryEntriesResponse{TotalCount: t.getEntryCount()}
	var skippedCount uint32
	t.scanPrefix(newDirectoryKey(t.kind, pb.DirectoryEntry_ENTRY_ID, ""), func(key, value []byte) bool {
		if skippedCount < request.Offset {
			skippedCount++
			return true
		}
		entry := &pb.DirectoryEntry{}
		t.decodeValue(key, value, entry)
		response.Entries = append(response.Entries, entry)
		return len(response.Entries) < pageSize
	})
	return response
}

func (t directoryTable) listEntriesByValue(request *pb.ListDirectoryEntriesRequest, pageSize int) *pb.ListDirectoryEntriesResponse {
	response := &pb.ListDirectoryEntriesResponse{}
	for _, value := range request.Values {
		entry := t.getEntry(request.Attribute, value)
		if entry.Revision == 0 || request.AssignedGroup != "" && !slices.Contains(t.getAssignments(entry.EntryId).Groups, request.AssignedGroup) {
			continue
		}
		response.TotalCount++
		if response.TotalCount > request.Offset && len(response.Entries) < pageSize {
			response.Entries = append(response.Entries, entry)
		}
	}
	return response
}

func (t directoryTable) listAssignedEntries(request *pb.ListDirectoryEntriesRequest, pageSize int) *pb.ListDirectoryEntriesResponse {
	response := &pb.ListDirectoryEntriesResponse{}
	prefix := newAssignmentKey(request.AssignedGroup, "")
	t.scanRange(getKeyAfter(newAssignmentKey(request.AssignedGroup, request.AfterEntryId)), getPrefixEnd(prefix), func(key, _ []byte) bool {
		// The keys of a deleted group remain until its purge, and can outlast their users.
		if entry := t.getEntry(pb.DirectoryEntry_ENTRY_ID, string(key[len(prefix):])); entry.Revision != 0 {
			response.Entries = append(response.Entries, entry)
			response.TotalCount++
		}
		return len(response.Entries) < pageSize
	})
	return response
}
