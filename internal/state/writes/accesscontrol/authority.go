package accesscontrol

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/removals"
)

// A node's CA file can be restored with its machine, so the removal of an authority is
// replicated state. journal/decisions/certificate-authority.md has the reasoning.

func parseKeyFingerprint(field, text string) ([]byte, *apierror.Error) {
	fingerprint, err := hex.DecodeString(strings.ReplaceAll(text, ":", ""))
	if err != nil || len(fingerprint) != sha256.Size {
		return nil, apierror.NewInvalid(field, "%s is not a SHA-256 in hexadecimal", model.Quote(text))
	}
	return fingerprint, nil
}

type retireAuthorityOperation struct{ *pb.RetireAuthorityRequest }

// NewRetireAuthority returns the operation of Write.RetireAuthority.
func NewRetireAuthority(request *pb.RetireAuthorityRequest) execution.Operation {
	return retireAuthorityOperation{request}
}

func (o retireAuthorityOperation) ValidateRequest() *apierror.Error {
	_, failure := parseKeyFingerprint("key_fingerprint", o.GetKeyFingerprint())
	return cmp.Or(failure, trust.ValidateServerKeyChange(o.GetServerKeys()))
}

func (o retireAuthorityOperation) FindFormat5Feature() string {
	if o.GetServerKeys() != nil {
		return "server_keys"
	}
	return ""
}

func (o retireAuthorityOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.RetireAuthority, access.Cluster); refusal != nil {
		return refusal
	}
	fingerprint, _ := parseKeyFingerprint("key_fingerprint", o.KeyFingerprint)
	// A retirement is permanent, so it must leave an admin who can call.
	if ContainsFingerprint(e.Caller.GetIssuerKeyFingerprints(), fingerprint) {
		return apierror.NewForField(apierror.FailedPrecondition, "key_fingerprint",
			"this authority issued the caller's own certificate; use a certificate of another")
	}
	e.RecordRemoval(&pb.Removal{Matched: !e.Summary.Access.IsAuthorityRetired(fingerprint)})
	e.Policy.RetireAuthority(fingerprint)
	if e.HasRule(migration.TrustRecordHasGenerations) {
		next, keepsAll := trust.BeginGeneration(e.Summary.Trust), e.HasRule(migration.RetirementsAreKept)
		trust.RetireAuthority(next, fingerprint, keepsAll)
		trust.RetireServerKeys(next, o.GetServerKeys().GetRetirements(), keepsAll)
		e.Cluster.PutTrustRecord(next)
	}
	return nil
}

// ContainsFingerprint reports whether fingerprints has expected.
func ContainsFingerprint(fingerprints [][]byte, expected []byte) bool {
	return slices.ContainsFunc(fingerprints, func(fingerprint []byte) bool { return slices.Equal(fingerprint, expected) })
}

func (o retireAuthorityOperation) DescribeRemoval(_ *removals.Reporter, result *pb.WriteResult) *pb.Removal {
	if !result.GetRemoval().GetMatched() {
		return removals.DescribeNoMatch("the authority with the key %s was already retired", o.KeyFingerprint)
	}
	return removals.DescribeMatch(&pb.Removal{}, "retired the authority with the key %s", o.KeyFingerprint)
}
