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
	if refusal := model.ValidateTokenID("token_id", o.GetTokenId()); refusal != nil || o.FindFormat6Feature() == "" {
		return refusal
	}
	if !o.IssuedAt.IsValid() {
		return apierror.NewInvalid("issued_at", "a valid time is required with subject")
	}
	return model.ValidateSubject("subject", o.Subject)
}

func (o revokeTokenOperation) FindFormat6Feature() string {
	if o.GetSubject() != "" || o.GetIssuedAt() != nil {
		return "the subject or issued_at of a token's revocation"
	}
	return ""
}

func (o revokeTokenOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	policy, subject := e.Summary.Access, e.Caller.GetSubject()
	isCutoff := o.Subject != "" && e.HasRule(migration.SignOutsHaveNoLimit)
	if refusal := policy.Authorize(e.Caller, access.RevokeAnyToken, access.Cluster); refusal != nil {
		if o.TokenId != e.Caller.GetTokenId() || isCutoff {
			return refusal
		}
		if policy.Tokens.CountRevokedTokens(subject, e.Summary.Floor) >= MaxRevokedTokenCount {
			return o.revokeEarlierTokens(e)
		}
	}
	if isCutoff {
		e.RecordRemoval(&pb.Removal{Matched: e.Policy.RevokeTokensUpTo(o.RevokeTokenRequest)})
		return nil
	}
	isNew := !policy.Tokens.IsTokenRevoked(o.TokenId)
	e.RecordRemoval(&pb.Removal{Matched: isNew})
	if isNew {
		e.Policy.RevokeToken(access.RevokedToken{ID: o.TokenId, Revoker: subject})
	}
	return nil
}

// revokeEarlierTokens executes the sign-out of a caller that has reached MaxRevokedTokenCount.
// It audits the cutoff as a derived write, which the replay after a data loss repeats.
func (o revokeTokenOperation) revokeEarlierTokens(e *execution.Context) *apierror.Error {
	if !e.HasRule(migration.SignOutsHaveNoLimit) {
		return apierror.New(apierror.LimitExceeded, "%s has reached the limit of %d revoked tokens that have not expired",
			model.Quote(e.Caller.GetSubject()), MaxRevokedTokenCount)
	}
	e.RecordRemoval(&pb.Removal{Matched: true})
	request := &pb.RevokeTokenRequest{
		TokenId: o.TokenId, Reason: o.Reason, Subject: e.Caller.GetSubject(), IssuedAt: model.Time(e.Caller.GetIssuedUnixNanos()).ToProto(),
	}
	e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_RevokeToken{RevokeToken: request}}, func() { e.Policy.RevokeTokensUpTo(request) })
	return nil
}

func (o revokeTokenOperation) DescribeRemoval(_ *removals.Reporter, result *pb.WriteResult) *pb.Removal {
	if !result.GetRemoval().GetMatched() {
		return removals.DescribeNoMatch("token %s was already revoked", o.TokenId)
	}
	return removals.DescribeMatch(&pb.Removal{}, "revoked token %s", o.TokenId)
}
