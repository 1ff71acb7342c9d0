package accesscontrol

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/removals"
)

// MaxRevokedTokenCount limits the unexpired tokens that a caller without the admin role has revoked singly.
// Each revocation changes the policy, for which every connection is authenticated again.
const MaxRevokedTokenCount = 64

type revokeTokenOperation struct{ *pb.RevokeTokenRequest }

// NewRevokeToken returns the operation of Write.RevokeToken.
func NewRevokeToken(request *pb.RevokeTokenRequest) execution.Operation {
	return revokeTokenOperation{request}
}

func (o revokeTokenOperation) ValidateRequest() *apierror.Error {
	return model.ValidateTokenID("token_id", o.GetTokenId())
}

func (o revokeTokenOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	policy, subject := e.Summary.Access, e.Caller.GetSubject()
	if refusal := policy.Authorize(e.Caller, access.RevokeAnyToken, access.Cluster); refusal != nil {
		if o.TokenId != e.Caller.GetTokenId() {
			return refusal
		}
		if policy.Tokens.CountRevokedTokens(subject, e.Summary.Floor) >= MaxRevokedTokenCount {
			return revokeEarlierTokens(e)
		}
	}
	isNew := !policy.Tokens.IsTokenRevoked(o.TokenId)
	e.RecordRemoval(&pb.Removal{Matched: isNew})
	if isNew {
		e.Policy.RevokeToken(access.RevokedToken{ID: o.TokenId, Revoker: subject})
	}
	return nil
}

// revokeEarlierTokens executes the sign-out of a caller that has reached MaxRevokedTokenCount.
func revokeEarlierTokens(e *execution.Context) *apierror.Error {
	if !e.HasRule(migration.SignOutsHaveNoLimit) {
		return apierror.New(apierror.LimitExceeded, "%s has reached the limit of %d revoked tokens that have not expired",
			model.Quote(e.Caller.GetSubject()), MaxRevokedTokenCount)
	}
	e.RecordRemoval(&pb.Removal{Matched: true})
	e.Policy.RevokeTokensUpTo(e.Caller)
	return nil
}

func (o revokeTokenOperation) DescribeRemoval(_ *removals.Reporter, result *pb.WriteResult) *pb.Removal {
	if !result.GetRemoval().GetMatched() {
		return removals.DescribeNoMatch("token %s was already revoked", o.TokenId)
	}
	return removals.DescribeMatch(&pb.Removal{}, "revoked token %s", o.TokenId)
}
