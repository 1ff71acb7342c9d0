// Package importer loads existing grants and memberships from CSV or JSON Lines.
//
// An import reads its input twice, in constant memory. [Importer.Validate] finds
// every invalid row before anything is written, and [Importer.Send] then keeps
// several batches in flight.
//
// It keeps no checkpoint. The cluster recognizes an imported grant by its content
// for as long as the grant could be valid (see pb.ImportOptions), so resuming is
// running the import again, at any time and from any machine. That requires every
// row to mean the same in every run, which is why each needs an absolute expiry.
package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/loadwindow"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
)

const (
	// batchRowCount rows of the largest valid size fit in one request.
	batchRowCount = 2000
	// minPendingRowCount hides the round trips between sites.
	minPendingRowCount = 8 * batchRowCount
	// placeholderOperationID stands in during validation. The SDK mints the real ones.
	placeholderOperationID = "00000000-0000-7000-8000-000000000000"
)

// Writer is the part of the SDK that an import uses.
type Writer interface {
	BatchWrite(context.Context, *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error)
}

// Summary counts rows. Each row is in one of the counts after RowCount, unless an import is interrupted.
type Summary struct {
	RowCount     int `json:"row_count"`
	InvalidCount int `json:"invalid_count"`
	ExpiredCount int `json:"expired_count"`
	// UnsentCount is the valid rows that have no answer from the cluster.
	UnsentCount          int `json:"unsent_count"`
	CreatedCount         int `json:"created_count"`
	AlreadyImportedCount int `json:"already_imported_count"`
	// RefusedCount is the valid rows that the cluster refused.
	RefusedCount int `json:"refused_count"`
}

// Importer imports one input. Its callbacks are required, and are called one at a time.
type Importer struct {
	Format Format
	// Now decides which rows have expired, and are skipped.
	Now time.Time
	// IncludeRevokedSubjects also imports the rows of subjects that were revoked after an import began.
	IncludeRevokedSubjects bool
	// CreateGroups makes Send create each group that a row names and that does not exist.
	CreateGroups bool
	// ReportError receives each invalid or refused row.
	ReportError func(line int, err error)
	// ReportProgress receives the number of rows that Send has just finished.
	ReportProgress func(rowCount int)

	// mutex guards summary and the callbacks during Send.
	mutex         sync.Mutex
	summary       Summary
	lastExpiresAt time.Time
	// groups has the names to create.
	groups map[string]bool
}

// GetSummary returns the counts so far. It must not be called during Send.
func (i *Importer) GetSummary() Summary { return i.summary }

// errExpired marks a valid row that is skipped.
var errExpired = errors.New("the row has expired")

// newWrite returns a write without an operation ID, and the request in it.
func (i *Importer) newWrite(r *row) (*pb.Write, Request, error) {
	write, err := i.Format.parseRow(r)
	if err != nil {
		return nil, nil, err
	}
	message, operationID := writekind.GetRequest(write)
	*operationID = placeholderOperationID
	if failure := state.ValidateWrite(write); failure != nil {
		return nil, nil, errors.New(failure.Message)
	}
	*operationID = ""
	request := message.(Request)
	if !request.GetExpiresAt().AsTime().After(i.Now) {
		return nil, nil, errExpired
	}
	return write, request, nil
}

// Validate reads the whole input, reports each invalid row and calls visit with
// each request that Send would send. An error means that the input as a whole is unusable.
func (i *Importer) Validate(ctx context.Context, input io.Reader, visit func(Request) error) error {
	dateOrders := dateOrderExamples{}
	i.groups = map[string]bool{}
	return i.Format.readRows(input, func(r *row) error {
		i.summary.RowCount++
		_, request, err := i.newWrite(r)
		if err := dateOrders.addRow(r); err != nil {
			return err
		}
		switch {
		case errors.Is(err, errExpired):
			i.summary.ExpiredCount++
		case err != nil:
			i.summary.InvalidCount++
			i.ReportError(r.line, err)
		default:
			i.summary.UnsentCount++
			if expiresAt := request.GetExpiresAt().AsTime(); expiresAt.After(i.lastExpiresAt) {
				i.lastExpiresAt = expiresAt
			}
			if i.CreateGroups {
				i.groups[r.values[columnGroup]], i.groups[r.values[columnMemberGroup]] = true, true
			}
			if err := visit(request); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
}

// AnnounceImport follows Validate. From then on a revocation of a subject refuses its rows, even if Send creates none.
func (i *Importer) AnnounceImport(ctx context.Context, writer Writer) error {
	if i.summary.UnsentCount == 0 {
		return nil
	}
	write := &pb.Write{
		Operation: &pb.Write_RecordImport{RecordImport: &pb.RecordImportRequest{LastExpiresAt: timestamppb.New(i.lastExpiresAt)}},
	}
	response, err := writer.BatchWrite(ctx, &pb.BatchWriteRequest{Writes: []*pb.Write{write}})
	if err == nil && response.Results[0].GetError() != nil {
		return apierror.FromProto(response.Results[0].Error)
	}
	return err
}

// batch is the writes of one call, with the line of each.
type batch struct {
	writes []*pb.Write
	lines  []int
}

// Send sends the valid rows of the input that Validate has read. It stops at the
// first failure that is not specific to a row.
func (i *Importer) Send(ctx context.Context, input io.Reader, writer Writer) error {
	if err := i.createGroups(ctx, writer); err != nil {
		return fmt.Errorf("create groups: %w", err)
	}
	options := &pb.ImportOptions{LastExpiresAt: timestamppb.New(i.lastExpiresAt), IncludeRevokedSubjects: i.IncludeRevokedSubjects}
	group, groupContext := errgroup.WithContext(ctx)
	sendWindow := loadwindow.New(minPendingRowCount)
	var pending batch
	flushBatch := func() {
		full := pending
		pending = batch{}
		endBatch := sendWindow.StartBatch(len(full.writes))
		group.Go(func() error {
			defer endBatch()
			return i.sendBatch(groupContext, writer, full)
		})
	}
	readError := i.Format.readRows(input, func(r *row) error {
		if write, _, err := i.newWrite(r); err == nil {
			if grant := write.GetGrant(); grant != nil {
				grant.ImportOptions = options
			} else {
				write.GetAddMember().ImportOptions = options
			}
			pending.writes, pending.lines = append(pending.writes, write), append(pending.lines, r.line)
		}
		if len(pending.writes) == batchRowCount {
			flushBatch()
		}
		return groupContext.Err()
	})
	if readError == nil && len(pending.writes) > 0 {
		flushBatch()
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if readError == nil && i.summary.UnsentCount != 0 {
		return errors.New("the input changed during the import")
	}
	return readError
}

// createGroups ignores a name that is taken. If its group was deleted, the cluster refuses the rows.
func (i *Importer) createGroups(ctx context.Context, writer Writer) error {
	delete(i.groups, "")
	delete(i.groups, model.EveryoneGroup) // It exists without a creation.
	for names := range slices.Chunk(slices.Sorted(maps.Keys(i.groups)), batchRowCount) {
		request := &pb.BatchWriteRequest{}
		for _, name := range names {
			request.Writes = append(request.Writes, &pb.Write{Operation: &pb.Write_CreateGroup{CreateGroup: &pb.CreateGroupRequest{Group: name}}})
		}
		response, err := writer.BatchWrite(ctx, request)
		if err != nil {
			return err
		}
		for _, result := range response.GetResults() {
			if failure := apierror.FromProto(result.GetError()); failure != nil && failure.Reason != apierror.FailedPrecondition {
				return failure
			}
		}
	}
	return nil
}

func (i *Importer) sendBatch(ctx context.Context, writer Writer, b batch) error {
	response, err := writer.BatchWrite(ctx, &pb.BatchWriteRequest{Writes: b.writes})
	if err != nil {
		return fmt.Errorf("lines %d to %d: %w", b.lines[0], b.lines[len(b.lines)-1], err)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	finishedCount := 0
	for index, result := range response.GetResults() {
		switch failure := apierror.FromProto(result.GetError()); {
		case failure == nil:
			i.summary.CreatedCount++
		case failure.Reason == apierror.AlreadyImported:
			i.summary.AlreadyImportedCount++
		case failure.IsRetryable() || failure.Reason == apierror.PermissionDenied || failure.Reason == apierror.Unauthenticated:
			err = fmt.Errorf("line %d: %w", b.lines[index], failure)
			continue
		default:
			i.summary.RefusedCount++
			i.ReportError(b.lines[index], failure)
		}
		finishedCount++
	}
	i.summary.UnsentCount -= finishedCount
	i.ReportProgress(finishedCount)
	return err
}
