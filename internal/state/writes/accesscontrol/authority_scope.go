package accesscontrol

import (
	"crypto/sha256"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
)

type recordAuthorityScopesOperation struct {
	*pb.RecordAuthorityScopesRequest
}

// NewRecordAuthorityScopes returns the operation of Write.RecordAuthorityScopes.
func NewRecordAuthorityScopes(request *pb.RecordAuthorityScopesRequest) execution.Operation {
	return recordAuthorityScopesOperation{request}
}

func (o recordAuthorityScopesOperation) ValidateRequest() *apierror.Error {
	for index, scope := range o.GetScopes() {
		if size := len(scope.GetKeyFingerprint()); size != sha256.Size {
			return apierror.NewInvalid("scopes", "the key_fingerprint of element %d has %d bytes, expected %d", index, size, sha256.Size)
		}
	}
	return nil
}

func (o recordAuthorityScopesOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.RecordAuthorityScopes, access.Cluster); refusal != nil {
		return refusal
	}
	if !e.Summary.HasVoter(o.Node) {
		return apierror.NewForField(apierror.NotFound, "node", "%s is not a voter", model.Quote(o.Node))
	}
	for _, voter := range e.Summary.ListForeignScopedVoters() {
		e.Policy.PutAuthorityScopes(voter, nil)
	}
	e.Policy.PutAuthorityScopes(o.Node, o.Scopes)
	return nil
}
