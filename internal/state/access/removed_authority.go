package access

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/wire"
)

// SetRemovedAuthorities sets, in a result of Clone or NewPolicy, the authorities that the voters have removed from their CA files.
func (p *Policy) SetRemovedAuthorities(keyFingerprints [][]byte) {
	p.removedAuthorities = keyFingerprints
}

// listChainIssuers returns the issuers in the caller's verified chain. The last is the one that a CA file has.
func listChainIssuers(caller *wire.Caller) [][]byte {
	issuers := caller.GetIssuerKeyFingerprints()
	return issuers[:max(len(issuers)-int(caller.GetAncestorCount()), 0)]
}

// checkAuthorityListed refuses a chain that ends at one of removed. A chain may still pass through such an authority to another.
func checkAuthorityListed(removed [][]byte, caller *wire.Caller) *apierror.Error {
	if issuers := listChainIssuers(caller); len(issuers) == 0 || !trust.ContainsKey(removed, issuers[len(issuers)-1]) {
		return nil
	}
	return apierror.New(apierror.Unauthenticated, "the certificate of %s is not trusted: "+
		"the voters have removed its authority from their ca_file, and fewer than a majority have it again", model.Quote(caller.GetSubject()))
}

func newRetiredAuthorityError(caller *wire.Caller) *apierror.Error {
	return apierror.New(apierror.Unauthenticated, "the certificate of %s is not trusted: its authority is retired",
		model.Quote(caller.GetSubject()))
}

// CheckAuthority refuses a caller whose authority record has retired or removed. record can be newer than the node's Policy.
func CheckAuthority(record *pb.TrustRecord, caller *wire.Caller) *apierror.Error {
	isRetired := func(key []byte) bool {
		return trust.FindAuthority(record, key).GetState() == pb.TrustRecord_Authority_RETIRED
	}
	if slices.ContainsFunc(caller.GetIssuerKeyFingerprints(), isRetired) {
		return newRetiredAuthorityError(caller)
	}
	return checkAuthorityListed(trust.ListAuthorityKeys(record, pb.TrustRecord_Authority_REMOVED), caller)
}
