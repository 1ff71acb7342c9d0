package deployment

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/doctor"
	"polaris.example/grantd/internal/pki"
)

// nodeCAFileName exists only if the nodes have authorities or scopes that ca.crt, the file of the clients, lacks.
const nodeCAFileName = "nodes-ca.crt"

// GetNodeCAPath returns the file that a node should have as its ca_file, as of the last AdoptAuthorities.
func (d Deployment) GetNodeCAPath() string {
	if path := d.joinPath(nodeCAFileName); checkAbsent(path) != nil {
		return path
	}
	return d.GetCAPath()
}

// AdoptAuthorities combines ca.crt with the authorities and scopes of most running nodes,
// because operators edit the nodes' own files. It returns what the operator must still copy.
func (d Deployment) AdoptAuthorities(statuses []*pb.GetStatusResponse) (notes []string, err error) {
	trusted, trustedError := pki.LoadAuthorities(d.GetCAPath())
	retired, retiredError := d.ListRetiredAuthorities()
	states, statesError := d.GetAuthorityStates()
	if err := cmp.Or(trustedError, retiredError, statesError, d.removeFile(nodeCAFileName)); err != nil {
		return nil, err
	}
	usual := doctor.FindUsualAuthorities(statuses)
	if usual == nil {
		return []string{"No node reports its authorities. Keep any that you have added to the nodes' ca_file, and their scopes."}, nil
	}
	isChanged, others := false, slices.Clone(usual.GetAuthorities())
	for index := range trusted {
		authority := &trusted[index]
		reported, isOwn := findAuthorityStatus(usual, authority.Certificate), states[pki.GetFingerprint(authority.Certificate)] != ""
		others = slices.DeleteFunc(others, func(other *pb.AuthorityStatus) bool { return other == reported })
		if isOwn {
			authority.ApplyOwnDefaults()
			reported = cmp.Or(reported, findServerIssuer(usual))
		}
		if len(reported.GetSubjects()) > 0 {
			isChanged = isChanged || !slices.Equal(authority.Subjects, reported.Subjects) || !slices.Equal(authority.Groups, reported.Groups)
			authority.Subjects, authority.Groups = reported.Subjects, reported.Groups
		}
	}
	for _, other := range others {
		switch certificate, err := x509.ParseCertificate(other.GetCertificate()); {
		case other.GetRetired() || slices.ContainsFunc(retired, certificate.Equal):
		case err != nil:
			notes = append(notes, fmt.Sprintf("Also copy the authority %.16s and its lines from a running node's ca_file.", other.GetFingerprint()))
		default:
			trusted = append(trusted, pki.TrustedAuthority{Certificate: certificate, Subjects: other.Subjects, Groups: other.Groups})
			isChanged = true
		}
	}
	if !isChanged {
		return notes, nil
	}
	return notes, config.ReplaceFile(d.joinPath(nodeCAFileName), pki.EncodeAuthorities(trusted...), 0o644)
}

func findServerIssuer(status *pb.GetStatusResponse) *pb.AuthorityStatus {
	if index := slices.IndexFunc(status.GetAuthorities(), (*pb.AuthorityStatus).GetIssuedServerCertificate); index >= 0 {
		return status.GetAuthorities()[index]
	}
	return nil
}

// listWithSubordinates returns authority, and the authorities below it that any node trusts.
func listWithSubordinates(authority *x509.Certificate, statuses []*pb.GetStatusResponse) []*x509.Certificate {
	var trusted []*x509.Certificate
	for _, status := range statuses {
		for _, reported := range status.GetAuthorities() {
			if certificate, err := x509.ParseCertificate(reported.GetCertificate()); err == nil {
				trusted = append(trusted, certificate)
			}
		}
	}
	found := []*x509.Certificate{authority}
	for position := 0; position < len(found); position++ {
		for _, certificate := range trusted {
			if !slices.ContainsFunc(found, certificate.Equal) && certificate.CheckSignatureFrom(found[position]) == nil &&
				!pki.HasRootKey(certificate, trusted) {
				found = append(found, certificate)
			}
		}
	}
	return found
}
