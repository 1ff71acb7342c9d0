package deployment

import (
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/state/access"
)

// reportAuthorities returns the status of a node whose ca_file has trusted.
func reportAuthorities(t *testing.T, d Deployment, trusted ...pki.TrustedAuthority) *pb.GetStatusResponse {
	caFile, directory := filepath.Join(t.TempDir(), caCertFileName), d.GetNodeDirectory("a1")
	testutil.RequireNoError(t, os.WriteFile(caFile, pki.EncodeAuthorities(trusted...), 0o600))
	store, err := authn.LoadTrustStore(caFile, filepath.Join(directory, serverCertFileName), filepath.Join(directory, serverKeyFileName))
	testutil.RequireNoError(t, err)
	return &pb.GetStatusResponse{Authorities: store.ListAuthorities(&access.Policy{}, nil)}
}

func TestNewNodeAndRotationKeepTheAuthoritiesOfRunningNodes(t *testing.T) {
	d := createTestDeployment(t)
	own, err := d.loadAuthority()
	testutil.RequireNoError(t, err)
	partner, err := pki.NewAuthority("partner")
	testutil.RequireNoError(t, err)
	unedited := reportAuthorities(t, d, pki.TrustedAuthority{Certificate: own.Certificate})
	edited := reportAuthorities(t, d, pki.TrustedAuthority{Certificate: own.Certificate, Subjects: pki.Patterns{"user:*"}},
		pki.TrustedAuthority{Certificate: partner.Certificate, Subjects: pki.Patterns{"partner:*"}, Groups: pki.Patterns{"partners"}})
	adoptAuthorities := func(statuses ...*pb.GetStatusResponse) {
		_, err := d.AdoptAuthorities(statuses)
		testutil.RequireNoError(t, err)
	}
	listScopes := func(path string) (scopes string) {
		trusted, err := pki.LoadAuthorities(path)
		testutil.RequireNoError(t, err)
		for _, authority := range trusted {
			scopes += fmt.Sprint(authority.Subjects, authority.Groups, ";")
		}
		return scopes
	}

	adoptAuthorities(unedited, edited, edited)
	spec, err := NewNodeSpec("c9", "c", "127.0.0.1:17400")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, d.AddCheckReplica(spec))
	testutil.RequireEqual(t, "the scopes of a new node", listScopes(filepath.Join(d.GetNodeDirectory("c9"), caCertFileName)),
		"[user:*] [];[partner:*] [partners];")
	adoptAuthorities(unedited)
	testutil.RequireEqual(t, "the file for unedited nodes", d.GetNodeCAPath(), d.GetCAPath())

	testutil.RequireNoError(t, d.BeginAuthorityRotation())
	adoptAuthorities(edited)
	testutil.RequireEqual(t, "the scopes in a rotation", listScopes(d.GetNodeCAPath()), "[user:*] [];[user:*] [];[partner:*] [partners];")
	testutil.RequireEqual(t, "the scopes in the clients' file", listScopes(d.GetCAPath()), "[*] [*];[*] [*];")
}

// Otherwise removing the retired root from ca_file would make its intermediate trusted again.
func TestRetiringARootRetiresItsTrustedIntermediate(t *testing.T) {
	d, rootFile := createTestDeployment(t), filepath.Join(t.TempDir(), "root.crt")
	root, err := pki.NewAuthority("root")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, pki.WriteCertificate(rootFile, root.Certificate))
	other, err := pki.NewAuthority("other")
	testutil.RequireNoError(t, err)
	encoded, err := x509.CreateCertificate(rand.Reader, other.Certificate, root.Certificate, other.Certificate.PublicKey, root.Key)
	testutil.RequireNoError(t, err)
	intermediate, err := x509.ParseCertificate(encoded)
	testutil.RequireNoError(t, err)
	own, err := d.loadAuthority()
	testutil.RequireNoError(t, err)

	var retired []*x509.Certificate
	status := reportAuthorities(t, d, pki.TrustedAuthority{Certificate: own.Certificate}, pki.TrustedAuthority{Certificate: intermediate})
	testutil.RequireNoError(t, d.RetireOtherAuthority(rootFile, []*pb.GetStatusResponse{status}, 0, func(authority *x509.Certificate) error {
		retired = append(retired, authority)
		return nil
	}))
	if !slices.EqualFunc(retired, []*x509.Certificate{root.Certificate, intermediate}, (*x509.Certificate).Equal) {
		t.Errorf("%d authorities were retired, expected the root and its intermediate", len(retired))
	}
}
