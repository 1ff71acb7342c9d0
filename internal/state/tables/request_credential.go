package tables

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// NewRecordedCredential returns what a request stores of the credential of caller, which is one of principals through eligibility.
// It has groups only if nothing else makes caller a principal.
func (t RequestTable) NewRecordedCredential(caller *wire.Caller, principals *pb.Principals, eligibility Eligibility) *wire.Caller {
	if !t.view.HasRule(migration.RecordedCredentialsAreRechecked) {
		return nil
	}
	recorded := &wire.Caller{
		Subject: caller.GetSubject(), CertificateSerial: caller.GetCertificateSerial(), TokenId: caller.GetTokenId(),
		IssuerKeyFingerprints: caller.GetIssuerKeyFingerprints(), AncestorCount: caller.GetAncestorCount(),
		UserIdDigests: caller.GetUserIdDigests(),
	}
	if eligibility.Group == "" && !slices.Contains(principals.GetSubjects(), recorded.Subject) {
		recorded.Groups = ListCredentialGroups(caller, principals)
	}
	return recorded
}

// ListCredentialGroups returns the groups of caller that principals name.
func ListCredentialGroups(caller *wire.Caller, principals *pb.Principals) []string {
	return slices.DeleteFunc(slices.Clone(caller.GetGroups()), func(group string) bool {
		return !entity.ContainsSorted(principals.GetGroups(), group)
	})
}

// IsCertificateWithdrawn reports whether a certificate that has made or approved q could no longer do so.
// recorded is nil for one from before Format6, of which q has only serial and the authorities of all its certificates.
// A token stays valid here, because a sign-out revokes it.
func (t RequestTable) IsCertificateWithdrawn(q entity.Request, serial string, recorded *wire.Caller) bool {
	policy, authorities := t.view.Summary.Access, q.Stored.IssuerKeyFingerprints
	if recorded == nil {
		return policy.IsCertificateRevoked(serial, authorities...) ||
			t.view.HasRule(migration.RecordedCredentialsAreRechecked) && serial != "" && access.IsAnyAuthorityRemoved(policy, authorities)
	}
	// Any one of the groups suffices.
	candidate := proto.CloneOf(recorded)
	for index := range recorded.Groups {
		if candidate.Groups = recorded.Groups[index : index+1]; !access.IsCertificateWithdrawn(policy, candidate) {
			return false
		}
	}
	return access.IsCertificateWithdrawn(policy, candidate)
}
