package service

import (
	"cmp"
	"context"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// batchValidator checks the writes of one call before their proposal. This replica may lag, so
// a refusal that depends on the state takes a linearizable read, which serves the rest of the batch too.
type batchValidator struct {
	service *service
	request *admission.Request
	caller  *wire.Caller
	writes  []*pb.Write
	// These are the results of that read.
	confirmed *tables.Summary
	retries   map[*pb.Write]bool
}

func (v *batchValidator) validateWrite(ctx context.Context, write *pb.Write) *apierror.Error {
	if failure := v.service.checkValidityForWrite(v.caller, write); failure != nil {
		return failure
	}
	if failure := v.resolveEmptyScopes(ctx, write); failure != nil {
		return failure
	}
	summary := v.service.Replica.GetSummary()
	format := summary.GetClusterFormat()
	omissionFailure := cmp.Or(resolveOmittedActions(ctx, format, write.GetRequestAccess()),
		checkOmittedScopes(ctx, format, write.GetAddRole()))
	grantsAtOnce := takeGrantsAtOnce(ctx, write)
	if failure := state.ValidateRetry(write); failure != nil {
		return failure
	}
	if !v.putsForbiddenCondition(summary, write) && cmp.Or(omissionFailure, validateAgainstState(summary, write, grantsAtOnce)) == nil {
		return nil
	}
	if failure := v.confirmState(ctx); failure != nil {
		return failure
	}
	if v.retries[write] || v.putsForbiddenCondition(v.confirmed, write) {
		// A node of an earlier release has accepted the first attempt, or apply refuses the write and records that refusal.
		return state.CheckFormat(v.confirmed, write)
	}
	return cmp.Or(omissionFailure, validateAgainstState(v.confirmed, write, grantsAtOnce))
}

// confirmState sets confirmed and retries, with one read for the whole call.
func (v *batchValidator) confirmState(ctx context.Context) *apierror.Error {
	if v.confirmed != nil {
		return nil
	}
	v.request.EndStep()
	return apierror.From(v.service.readStateForSubject(ctx, v.caller.GetSubject(), v.caller,
		func(reader *queries.Reader, _ model.Interval) (err error) {
			v.confirmed = reader.GetSummary()
			v.retries, err = reader.FindRetries(v.caller, &pb.BatchWriteRequest{Writes: v.writes})
			return err
		}))
}

// resolveEmptyScopes refuses a role with an empty list of scopes, unless its operation ID has an outcome.
// An earlier release has then read that list as omitted, so the retry must omit it too.
func (v *batchValidator) resolveEmptyScopes(ctx context.Context, write *pb.Write) *apierror.Error {
	role := cmp.Or(write.GetAddRole(), write.GetRemoveRole())
	if !codec.HasEmptyScopes(role) {
		return nil
	}
	if failure := v.confirmState(ctx); failure != nil {
		return failure
	}
	if !v.retries[write] {
		return codec.NewEmptySelectorError("scopes")
	}
	role.Scopes = nil
	return nil
}

// putsForbiddenCondition reports whether write has an expression that must not be compiled, because the caller may not put it.
func (v *batchValidator) putsForbiddenCondition(summary *tables.Summary, write *pb.Write) bool {
	isPutCondition := func(step *pb.AtomicStep) bool { return step.GetPutCondition() != nil }
	return (write.GetPutCondition() != nil || slices.ContainsFunc(write.GetAtomicWrite().GetWrites(), isPutCondition)) &&
		!summary.Access.IsAuthorized(v.caller, access.PutCondition, access.Cluster)
}

func validateAgainstState(summary *tables.Summary, write *pb.Write, grantsAtOnce bool) *apierror.Error {
	return cmp.Or(state.ValidateFirstAttempt(summary, write), state.CheckFormat(summary, write),
		checkOmittedApprovals(summary, write, grantsAtOnce))
}
