package deployment

import (
	"crypto/x509"
	"errors"
	"os"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/pki"
)

// Each step starts from the files that an interruption of the same step leaves.
func TestInterruptedAuthorityRotationResumesAndKeepsForeignAuthorities(t *testing.T) {
	d := createTestDeployment(t)
	original, err := d.loadAuthority()
	testutil.RequireNoError(t, err)
	foreign, err := pki.NewAuthority("foreign")
	testutil.RequireNoError(t, err)
	foreignEntry := "grantd-subject: partner:*\n" + string(pki.EncodeCertificates(foreign.Certificate))
	content := foreignEntry + string(pki.EncodeCertificates(original.Certificate))
	testutil.RequireNoError(t, os.WriteFile(d.GetCAPath(), []byte(content), 0o600))
	var retiredInCluster *x509.Certificate
	retire := func(authority *x509.Certificate) error { retiredInCluster = authority; return nil }
	unlisted, err := pki.NewAuthority("unlisted")
	testutil.RequireNoError(t, err)

	testutil.RequireNoError(t, pki.WriteKey(d.joinPath(nextKeyFileName), unlisted.Key))
	testutil.RequireNoError(t, d.BeginAuthorityRotation())
	set, err := d.loadAuthoritySet()
	testutil.RequireNoError(t, err)
	statuses := []*pb.GetStatusResponse{{Authorities: []*pb.AuthorityStatus{{Fingerprint: pki.GetFingerprint(set.next.Certificate)}}}}

	testutil.RequireNoError(t, os.Link(d.joinPath(caKeyFileName), d.joinPath(previousKeyFileName)))
	if d.RetireAuthority(statuses, 0, retire) == nil {
		t.Fatal("RetireAuthority removed the authority that still issues")
	}
	testutil.RequireNoError(t, d.ActivateAuthority(statuses))

	if d.RetireAuthority(statuses, 0, func(*x509.Certificate) error { return errors.New("no quorum") }) == nil {
		t.Fatal("RetireAuthority succeeded although the cluster did not retire the authority")
	}
	testutil.RequireNoError(t, d.RetireAuthority(statuses, 0, retire))
	testutil.RequireNoError(t, pki.WriteKey(d.joinPath(previousKeyFileName), original.Key))
	testutil.RequireNoError(t, d.RetireAuthority(statuses, 0, retire))

	issuing, err := d.loadAuthority()
	testutil.RequireNoError(t, err)
	expected := foreignEntry + "grantd-subject: *\ngrantd-group: *\n" + string(pki.EncodeCertificates(set.next.Certificate))
	if trusted := testutil.ReadFile(t, d.GetCAPath()); trusted != expected || !issuing.Certificate.Equal(set.next.Certificate) {
		t.Errorf("%q issues and ca.crt is\n%s\nexpected the new authority and\n%s", issuing.Certificate.Subject, trusted, expected)
	}
	testutil.RequireNoError(t, checkAbsent(d.joinPath(previousKeyFileName)))
	retired, err := d.ListRetiredAuthorities()
	if err != nil || len(retired) != 1 || !retired[0].Equal(original.Certificate) || !original.Certificate.Equal(retiredInCluster) {
		t.Errorf("the directory lists %d retired authorities with error %v; expected the original, in the cluster too", len(retired), err)
	}
}
