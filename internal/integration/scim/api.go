package scim

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/operationid"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
)

const (
	// batchSize is the number of writes, values or memberships in one call.
	batchSize   = 500
	writeReason = "SCIM"
)

// apiClient calls the API.
type apiClient struct {
	groups          pb.GroupServiceClient
	elevation       pb.ElevationServiceClient
	permissions     pb.PermissionServiceClient
	getArrivalIndex func() uint64
}

func newAPIClient(connection grpc.ClientConnInterface, options Options) apiClient {
	return apiClient{
		pb.NewGroupServiceClient(connection), pb.NewElevationServiceClient(connection), pb.NewPermissionServiceClient(connection),
		options.GetArrivalIndex,
	}
}

// runWrites sends every write, and returns the first refusal that isExpected, which may be nil, does not accept.
// It sends a write again whose log entry had no capacity for it, or whose new operation ID a data loss has closed.
func (c apiClient) runWrites(ctx context.Context, isExpected func(error) bool, writes ...*pb.Write) (firstRefusal error) {
	if len(writes) == 0 {
		return nil
	}
	caller, err := c.elevation.WhoAmI(ctx, &pb.WhoAmIRequest{})
	if err != nil {
		return err
	}
	for _, write := range writes {
		setOperationID(write, caller.GetTimeFloor().AsTime())
	}
	for len(writes) > 0 {
		batch := writes[:min(len(writes), batchSize)]
		writes = writes[len(batch):]
		response, err := c.permissions.BatchWrite(ctx, &pb.BatchWriteRequest{Writes: batch})
		if err != nil {
			return err
		}
		for index, result := range response.GetResults() {
			refusal := apierror.FromProto(result.GetError())
			admittedTime, needsNewID := apierror.FindAdmittedTime(refusal)
			switch {
			case refusal == nil || isExpected != nil && isExpected(refusal):
			case needsNewID:
				setOperationID(batch[index], admittedTime)
				writes = append(writes, batch[index])
			case refusal.Reason == apierror.Overloaded:
				writes = append(writes, batch[index])
			default:
				firstRefusal = cmp.Or[error](firstRefusal, refusal)
			}
		}
	}
	return firstRefusal
}

func setOperationID(write *pb.Write, timestamp time.Time) {
	_, operationID := writekind.GetRequest(write)
	*operationID = operationid.New(timestamp)
}

func newEntryWrite(entry *pb.DirectoryEntry) *pb.Write {
	return &pb.Write{Operation: &pb.Write_PutDirectoryEntry{PutDirectoryEntry: &pb.PutDirectoryEntryRequest{Entry: entry}}}
}

func (c apiClient) putEntry(ctx context.Context, entry *pb.DirectoryEntry, readIndex uint64) error {
	write := newEntryWrite(entry)
	write.GetPutDirectoryEntry().ReadIndex = readIndex
	return c.runWrites(ctx, nil, write)
}

// updateEntry passes a copy of entry to changeAndPut, and returns that copy. After a concurrent write it repeats with the new revision.
func (c apiClient) updateEntry(
	ctx context.Context,
	entry *pb.DirectoryEntry,
	changeAndPut func(*pb.DirectoryEntry) error,
) (*pb.DirectoryEntry, error) {
	entry = proto.CloneOf(entry)
	for {
		err := changeAndPut(entry)
		if !isRefusalOf(err, apierror.FailedPrecondition, "entry.revision") {
			return entry, err
		}
		if entry, err = c.findEntry(ctx, entry.Kind, entry.EntryId); err != nil {
			return nil, err
		}
	}
}

// deprovisionEntry ends the access of entry, and deletes it unless keepsEntry.
// An entry that was deleted concurrently has no access left.
func (c apiClient) deprovisionEntry(ctx context.Context, entry *pb.DirectoryEntry, keepsEntry bool) error {
	request := &pb.DeprovisionRequest{Kind: entry.Kind, EntryId: entry.EntryId, KeepEntry: keepsEntry}
	return c.runWrites(ctx, isNotFound, &pb.Write{Operation: &pb.Write_Deprovision{Deprovision: request}})
}

func isNotFound(err error) bool { return apierror.From(err).Reason == apierror.NotFound }

func (c apiClient) findEntry(ctx context.Context, kind pb.DirectoryEntry_Kind, id string) (*pb.DirectoryEntry, error) {
	entries, err := c.findEntries(ctx, kind, pb.DirectoryEntry_ENTRY_ID, id)
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 {
		return nil, newError(http.StatusNotFound, "", "there is no %s with the id %s", resourceTypes[kind].name, model.Quote(id))
	}
	return entries[0], nil
}

// findEntries returns the entries of kind whose attribute has one of values.
func (c apiClient) findEntries(
	ctx context.Context,
	kind pb.DirectoryEntry_Kind,
	attribute pb.DirectoryEntry_Attribute,
	values ...string,
) (entries []*pb.DirectoryEntry, _ error) {
	// No entry has such a value, and it could fail the call for the others.
	isImpossible := func(value string) bool { return len(value) > model.MaxSubjectBytes || !utf8.ValidString(value) }
	for batch := range slices.Chunk(slices.DeleteFunc(slices.Clone(values), isImpossible), batchSize) {
		request := &pb.ListDirectoryEntriesRequest{Kind: kind, Attribute: attribute, Values: batch, PageSize: batchSize}
		page, err := c.groups.ListDirectoryEntries(ctx, request)
		if err != nil {
			return nil, err
		}
		entries = append(entries, page.GetEntries()...)
	}
	return entries, nil
}
