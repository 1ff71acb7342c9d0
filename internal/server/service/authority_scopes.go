package service

import (
	"context"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/operationid"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/wire"
)

const (
	scopePollInterval  = 250 * time.Millisecond
	maxScopeRetryDelay = 10 * time.Second
	// maxScopeBytes is below the limit for one write.
	maxScopeBytes = 500 << 10
)

func matchesNoName(pattern string) bool {
	return !utf8.ValidString(pattern) || len(pattern) > model.MaxResourceBytes
}

// RecordAuthorityScopes keeps this voter's record in the replicated state equal to its CA file, until ctx ends.
// A file can be restored with its machine, and would otherwise widen a scope again.
func (b *Backend) RecordAuthorityScopes(ctx context.Context) {
	for delay := scopePollInterval; wait.Sleep(ctx, delay) == nil; {
		if err := b.service.updateAuthorityScopes(ctx); err == nil || ctx.Err() != nil {
			delay = scopePollInterval
		} else {
			delay = min(2*delay, maxScopeRetryDelay)
			b.service.Logger.Warn("cannot record the scopes of ca_file", "error", err)
		}
	}
}

func (s *service) updateAuthorityScopes(ctx context.Context) *apierror.Error {
	summary, scopes := s.Replica.GetSummary(), s.Trust.ListLimitedAuthorities()
	if len(scopes)+len(summary.Access.ListScopedVoters()) == 0 ||
		summary.Access.IsQuarantined() {
		return nil
	}
	// These subjects end a loss of the quorum, during which no record can change, so only the file limits them.
	for _, scope := range scopes {
		scope.SubjectPatterns = append(scope.SubjectPatterns, recovery.SubjectPrefix+"*", membership.StagingSubject)
		scope.SubjectPatterns = slices.DeleteFunc(scope.SubjectPatterns, matchesNoName)
		scope.GroupPatterns = slices.DeleteFunc(scope.GroupPatterns, matchesNoName)
	}
	// An earlier record must not stay in force, because it may be narrower.
	byteCount := (&pb.RecordAuthorityScopesRequest{Scopes: scopes}).SizeVT()
	if byteCount > maxScopeBytes {
		scopes = nil
	}
	// The write needs a leader, but no clock.
	status := s.Replica.GetStatus()
	if status.GetPhase() != recovery.PhaseServing || status.GetLeader() == "" {
		return nil
	}
	node := status.GetNode()
	isRecorded := slices.EqualFunc(scopes, summary.Access.GetAuthorityScopes(node), func(a, b *pb.AuthorityScope) bool {
		return proto.Equal(a, b)
	})
	if !summary.HasVoter(node) || isRecorded && len(summary.ListForeignScopedVoters()) == 0 {
		return nil
	}
	if byteCount > maxScopeBytes {
		s.Logger.Warn("the scopes of ca_file are too large to record", "size", byteCount, "limit", maxScopeBytes)
	}
	failure := s.writeAuthorityScopes(ctx, node, scopes, summary.Floor.ToTime())
	if admittedTime, needsNewID := apierror.FindAdmittedTime(failure); needsNewID {
		return s.writeAuthorityScopes(ctx, node, scopes, admittedTime)
	}
	return failure
}

func (s *service) writeAuthorityScopes(
	ctx context.Context, node string, scopes []*pb.AuthorityScope, operationTime time.Time,
) *apierror.Error {
	request := &pb.RecordAuthorityScopesRequest{OperationId: operationid.New(operationTime), Node: node, Scopes: scopes}
	write := &pb.Write{Operation: &pb.Write_RecordAuthorityScopes{RecordAuthorityScopes: request}}
	if failure := state.ValidateWrite(write); failure != nil {
		return failure
	}
	caller := &wire.Caller{Subject: "node:" + node, IsNode: true, NotAfterUnixNanos: math.MaxInt64}
	results, err := s.Replica.Write(ctx, caller, []*pb.Write{write})
	if err != nil {
		return apierror.From(err)
	}
	return apierror.FromProto(results[0].GetError())
}
