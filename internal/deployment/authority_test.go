package deployment

import (
	"os"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/testutil"
)

// Each step starts from the files that an interruption of the same step leaves.
func TestInterruptedAuthorityRotationResumesAndKeepsForeignAuthorities(t *testing.T) {
	d := createTestDeployment(t)
	original, err := d.loadAuthority()
	testutil.RequireNoError(t, err)
	foreign, err := pki.NewAuthority("foreign")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(d.GetCAPath(), pki.EncodeCertificates(foreign.Certificate, original.Certificate), 0o600))
	unlisted, err := pki.NewAuthority("unlisted")
	testutil.RequireNoError(t, err)

	testutil.RequireNoError(t, pki.WriteKey(d.joinPath(nextKeyFileName), unlisted.Key))
	testutil.RequireNoError(t, d.BeginAuthorityRotation())
	set, err := d.loadAuthoritySet()
	testutil.RequireNoError(t, err)
	statuses := []*pb.GetStatusResponse{{Authorities: []*pb.AuthorityStatus{{Fingerprint: pki.GetFingerprint(set.next.Certificate)}}}}

	testutil.RequireNoError(t, os.Link(d.joinPath(caKeyFileName), d.joinPath(previousKeyFileName)))
	if d.RetireAuthority(statuses, 0) == nil {
		t.Fatal("RetireAuthority removed the authority that still issues")
	}
	testutil.RequireNoError(t, d.ActivateAuthority(statuses))

	testutil.RequireNoError(t, d.RetireAuthority(statuses, 0))
	testutil.RequireNoError(t, pki.WriteKey(d.joinPath(previousKeyFileName), original.Key))
	testutil.RequireNoError(t, d.RetireAuthority(statuses, 0))

	issuing, err := d.loadAuthority()
	testutil.RequireNoError(t, err)
	expected := string(pki.EncodeCertificates(foreign.Certificate, set.next.Certificate))
	if trusted := testutil.ReadFile(t, d.GetCAPath()); trusted != expected || !issuing.Certificate.Equal(set.next.Certificate) {
		t.Errorf("%q issues and ca.crt is\n%s\nexpected the new authority and\n%s", issuing.Certificate.Subject, trusted, expected)
	}
	testutil.RequireNoError(t, checkAbsent(d.joinPath(previousKeyFileName)))
}
