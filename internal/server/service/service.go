package service

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/protocol/forwarder"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

const (
	// readBytes is the memory of a read in progress, with its stack and its snapshot.
	readBytes = 12 << 10
	// The report of a subject's revocation counts its grants outside any step, also for a retry. These are its highest costs.
	subjectReportCost, maxReportCost = 20 * time.Millisecond, 400 * time.Millisecond
	// queryTimeout limits how long a query holds its snapshot. The check index keeps its version for longer.
	queryTimeout = 10 * time.Second
)

var errQueryTimeout = apierror.New(apierror.Overloaded, "other reads delayed this one beyond the limit of %s", queryTimeout)

// errNoInterval refuses a query if the clock was unusable during the read but has recovered since.
var errNoInterval = apierror.New(apierror.ClockEvidenceMissing, "the replica had no decision interval")

func (s *service) BatchWrite(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	if writekind.IsAtomicBatch(request) {
		return s.runAtomicBatch(ctx, request)
	}
	results, err := s.runWrites(ctx, authn.GetCaller(ctx), request.GetWrites())
	if err != nil {
		return nil, err
	}
	for _, result := range results {
		if result.GetError() != nil {
			s.Metrics.CountErrors(result.GetError().GetReason(), 1)
		}
	}
	return &pb.BatchWriteResponse{Results: results}, nil
}

// newWriteHandler returns the handler of the method that runs one write of kind.
func (s *service) newWriteHandler(kind *writekind.Kind) grpc.UnaryHandler {
	return func(ctx context.Context, request any) (any, error) {
		return s.runWrite(ctx, kind.WrapRequest(request.(proto.Message)))
	}
}

// runWrite runs one write, whose failure is the call's error.
func (s *service) runWrite(ctx context.Context, write *pb.Write) (*pb.WriteResult, error) {
	results, err := s.runWrites(ctx, authn.GetCaller(ctx), []*pb.Write{write})
	if err != nil {
		return nil, err
	}
	if err := apierror.FromProto(results[0].GetError()); err != nil {
		return nil, err
	}
	return results[0], nil
}

func (s *service) Explain(ctx context.Context, request *pb.CheckRequest) (*pb.ExplainResponse, error) {
	check, read := codec.NewCheck(request), s.Replica.Read
	if check.Err != nil {
		return nil, check.Err
	}
	if check.Quorum {
		read = s.Replica.ReadByQuorum
	}
	return runTimedQuery(ctx, s, read, queries.ExplainCheckAtBoundaries, request)
}

func (s *service) ListSubjects(ctx context.Context, request *pb.ListSubjectsRequest) (*pb.ListSubjectsResponse, error) {
	response, err := runTimedQuery(ctx, s, s.Replica.Read, (*queries.Reader).ListSubjects, request)
	if hasExclusions(response.GetSubjects()) && !readsExclusions(ctx, request) {
		return nil, errUnreadExclusions
	}
	return response, err
}

func (s *service) ListResources(ctx context.Context, request *pb.ListResourcesRequest) (*pb.ListResourcesResponse, error) {
	response, err := runTimedQuery(ctx, s, s.Replica.Read, (*queries.Reader).ListResources, request)
	if hasExclusions(response.GetResources()) && !readsExclusions(ctx, request) {
		return nil, errUnreadExclusions
	}
	return response, err
}

func (s *service) ListActions(ctx context.Context, request *pb.ListActionsRequest) (*pb.ListActionsResponse, error) {
	response, err := runTimedQuery(ctx, s, s.Replica.Read, (*queries.Reader).ListActions, request)
	if len(response.GetDeniedActions()) > 0 && !readsExclusions(ctx, request) {
		return nil, errUnreadExclusions
	}
	return response, err
}

// runTimedQuery is runQuery for a query that needs a decision interval.
func runTimedQuery[Request, Response any](ctx context.Context, s *service, read readFunc,
	query func(*queries.Reader, *wire.Caller, Request, model.Interval) (Response, error), request Request,
) (Response, error) {
	var response Response
	caller := authn.GetCaller(ctx)
	err := readStateWith(ctx, s, read, caller, func(reader *queries.Reader, interval model.Interval) (err error) {
		if interval.Latest == model.MaxTime {
			return cmp.Or(s.Replica.GetReadiness(), errNoInterval)
		}
		response, err = query(reader, caller, request, interval)
		return err
	})
	return response, err
}

func (s *service) GetGrant(ctx context.Context, request *pb.GetGrantRequest) (*pb.GetGrantResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).GetGrant, request)
}

func (s *service) ListGrants(ctx context.Context, request *pb.ListGrantsRequest) (*pb.ListGrantsResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).ListGrants, request)
}

func (s *service) ListQuotas(ctx context.Context, request *pb.ListQuotasRequest) (*pb.ListQuotasResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).ListQuotas, request)
}

func (s *service) ListRoles(ctx context.Context, request *pb.ListRolesRequest) (*pb.ListRolesResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).ListRoles, request)
}

func (s *service) ListRevokedCertificates(
	ctx context.Context,
	request *pb.ListRevokedCertificatesRequest,
) (*pb.ListRevokedCertificatesResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).ListRevokedCertificates, request)
}

func runQuery[Request, Response any](ctx context.Context, s *service,
	query func(*queries.Reader, *wire.Caller, Request) (Response, error), request Request,
) (Response, error) {
	var response Response
	caller := authn.GetCaller(ctx)
	err := s.readState(ctx, caller, func(reader *queries.Reader, _ model.Interval) (err error) {
		response, err = query(reader, caller, request)
		return err
	})
	return response, err
}

// readFunc is Replica.Read or Replica.ReadByQuorum.
type readFunc func(ctx context.Context, caller *wire.Caller, query func(*queries.Reader, model.Interval) error) error

// readState runs a linearizable query in slices, each a long step of caller.
func (s *service) readState(ctx context.Context, caller *wire.Caller, query func(*queries.Reader, model.Interval) error) error {
	return readStateWith(ctx, s, s.Replica.Read, caller, query)
}

func readStateWith(
	ctx context.Context, s *service, read readFunc, caller *wire.Caller, query func(*queries.Reader, model.Interval) error,
) error {
	return runRead(ctx, s, read, caller.GetSubject(), caller, func(reader *queries.Reader, interval model.Interval) error {
		if interval.Latest == model.MaxTime {
			if failure := s.checkValidityWithoutClock(caller); failure != nil {
				return failure
			}
		}
		return query(reader, interval)
	})
}

func (s *service) readStateForSubject(
	ctx context.Context, chargedSubject string, caller *wire.Caller, query func(*queries.Reader, model.Interval) error,
) error {
	return runRead(ctx, s, s.Replica.Read, chargedSubject, caller, query)
}

func runRead(
	ctx context.Context, s *service, read readFunc, chargedSubject string, caller *wire.Caller,
	query func(*queries.Reader, model.Interval) error,
) error {
	request, err := s.Admission.StartRequest(chargedSubject, admission.Bulk)
	defer request.Finish()
	if err = cmp.Or(err, request.AddMemory(readBytes)); err != nil {
		return err
	}
	return read(ctx, caller, func(reader *queries.Reader, interval model.Interval) error {
		ctx, cancel := context.WithTimeoutCause(ctx, queryTimeout, errQueryTimeout)
		defer cancel()
		if err := request.StartLongStep(ctx); err != nil {
			return err
		}
		defer request.EndStep()
		reader.SetYield(func(isExpensive bool) error {
			if err := request.ContinueLongStep(ctx, isExpensive); err != nil {
				return err
			}
			return nil
		})
		return query(reader, interval)
	})
}

// chargeRemovalReports paces a caller that repeats the revocation of its own grants.
func (s *service) chargeRemovalReports(
	ctx context.Context, request *admission.Request, caller *wire.Caller, writes []*pb.Write,
) *apierror.Error {
	var cost time.Duration
	for _, write := range writes {
		if revocation := write.GetRevokeSubject(); revocation != nil && revocation.Subject == caller.GetSubject() {
			cost += subjectReportCost
		}
	}
	if cost == 0 {
		return nil
	}
	return request.ChargeTime(ctx, min(cost, maxReportCost))
}

// runWrites returns one result for each write. An invalid write fails in its
// result, and the others run. Writes that are all revocations are urgent.
func (s *service) runWrites(ctx context.Context, caller *wire.Caller, writes []*pb.Write) ([]*pb.WriteResult, error) {
	// Apply authenticates again, but by then the writes are in the log.
	if err := s.authenticateForRevocation(ctx, caller); err != nil {
		return nil, err
	}
	class := admission.Write
	if writekind.AreRevocations(writes) {
		class = admission.Urgent
	}
	request, overloadError := s.Admission.StartRequest(caller.GetSubject(), class)
	defer request.Finish()
	if overloadError == nil {
		overloadError = s.reserveWriteMemory(ctx, &request, caller, writes)
	}
	if overloadError != nil {
		return nil, overloadError
	}
	isRefusedByLeader := false
	if class == admission.Write && writekind.IsBulk(writes) {
		if !s.batches.startBatch(ctx, caller.GetSubject(), len(writes)) {
			return nil, forwarder.ErrQueueFull
		}
		defer func() { s.batches.finishBatch(caller.GetSubject(), len(writes), isRefusedByLeader, time.Now()) }()
	}
	results := make([]*pb.WriteResult, len(writes))
	validator := batchValidator{service: s, request: &request, caller: caller, writes: writes}
	validWrites := make([]*pb.Write, 0, len(writes))
	for index, write := range writes {
		if err := request.StartStep(ctx); err != nil {
			return nil, err
		}
		if err := validator.validateWrite(ctx, write); err != nil && err.IsRetryable() {
			return nil, err
		} else if err != nil {
			results[index] = &pb.WriteResult{Error: err.ToProto()}
			continue
		}
		validWrites = append(validWrites, write)
	}
	request.EndStep()
	if len(validWrites) == 0 {
		return results, nil
	}
	if err := s.chargeRemovalReports(ctx, &request, caller, validWrites); err != nil {
		return nil, err
	}
	outcomes, err := proposeWithinActionLimit(ctx, s, caller, class, validWrites)
	if err != nil {
		isRefusedByLeader = errors.Is(err, forwarder.ErrQueueFull)
		return nil, err
	}
	s.Metrics.CountWrites(validWrites, outcomes)
	for index := range results {
		if results[index] == nil {
			results[index], outcomes = outcomes[0], outcomes[1:]
		}
	}
	return results, nil
}
