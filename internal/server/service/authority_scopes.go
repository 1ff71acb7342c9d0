package service

import (
	"cmp"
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
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/protocol/trustsync"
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

// RecordTLSFiles keeps the replicated state informed of this node's server certificate and CA file, until ctx ends.
// A file can be restored with its machine, and would otherwise bring back a removed authority or a wider scope.
func (b *Backend) RecordTLSFiles(ctx context.Context) {
	reporter := keyReporter{service: b.service}
	for delay := scopePollInterval; wait.Sleep(ctx, delay) == nil; {
		if err := cmp.Or(b.service.updateAuthorityScopes(ctx), reporter.reportKeys(ctx)); err == nil || ctx.Err() != nil {
			delay = scopePollInterval
		} else {
			delay = min(2*delay, maxScopeRetryDelay)
			b.service.Logger.Warn("cannot record the keys and scopes of the TLS files", "error", err)
		}
	}
}

// getWritingNode returns the node's name, and whether a write that needs no clock can succeed.
func (s *service) getWritingNode() (node string, canWrite bool) {
	status := s.Replica.GetStatus()
	return status.GetNode(), status.GetPhase() == recovery.PhaseServing && status.GetLeader() != ""
}

func (s *service) updateAuthorityScopes(ctx context.Context) *apierror.Error {
	summary, scopes := s.Replica.GetSummary(), s.Trust.ListLimitedAuthorities()
	if len(scopes)+len(summary.Access.ListScopedVoters()) == 0 ||
		summary.Access.IsQuarantined() {
		return nil
	}
	// These subjects end a loss of the quorum, during which no record can change, so only the file limits them.
	for _, scope := range scopes {
		scope.SubjectPatterns = append(scope.SubjectPatterns, recovery.SubjectPrefix+"*", trustsync.StagingSubject)
		scope.SubjectPatterns = slices.DeleteFunc(scope.SubjectPatterns, matchesNoName)
		scope.GroupPatterns = slices.DeleteFunc(scope.GroupPatterns, matchesNoName)
	}
	// An earlier record must not stay in force, because it may be narrower.
	byteCount := (&pb.RecordAuthorityScopesRequest{Scopes: scopes}).SizeVT()
	if byteCount > maxScopeBytes {
		scopes = nil
	}
	node, canWrite := s.getWritingNode()
	if !canWrite {
		return nil
	}
	isRecorded := slices.EqualFunc(scopes, summary.Access.GetAuthorityScopes(node), func(a, b *pb.AuthorityScope) bool {
		return proto.Equal(a, b)
	})
	if !summary.HasVoter(node) || isRecorded && len(summary.ListForeignScopedVoters()) == 0 {
		return nil
	}
	if byteCount > maxScopeBytes {
		s.Logger.Warn("the scopes of ca_file are too large to record", "size", byteCount, "limit", maxScopeBytes)
	}
	return s.writeAsNode(ctx, node, func(operationID string) *pb.Write {
		request := &pb.RecordAuthorityScopesRequest{OperationId: operationID, Node: node, Scopes: scopes}
		return &pb.Write{Operation: &pb.Write_RecordAuthorityScopes{RecordAuthorityScopes: request}}
	})
}

// writeAsNode runs the result of newWrite with the node itself as the caller.
func (s *service) writeAsNode(ctx context.Context, node string, newWrite func(operationID string) *pb.Write) *apierror.Error {
	failure := s.sendNodeWrite(ctx, node, newWrite(operationid.New(s.Replica.GetSummary().Floor.ToTime())))
	if admittedTime, needsNewID := apierror.FindAdmittedTime(failure); needsNewID {
		return s.sendNodeWrite(ctx, node, newWrite(operationid.New(admittedTime)))
	}
	return failure
}

func (s *service) sendNodeWrite(ctx context.Context, node string, write *pb.Write) *apierror.Error {
	if failure := state.ValidateWrite(write); failure != nil {
		return failure
	}
	results, err := s.Replica.Write(ctx, newNodeCaller(node), []*pb.Write{write})
	if err != nil {
		return apierror.From(err)
	}
	return apierror.FromProto(results[0].GetError())
}

func newNodeCaller(node string) *wire.Caller {
	return &wire.Caller{Subject: "node:" + node, IsNode: true, NotAfterUnixNanos: math.MaxInt64}
}
