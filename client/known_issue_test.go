package client

import (
	"crypto/rand"
	"crypto/x509"
	"errors"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/pki"
)

func TestKnownIssueShedChecksFailWhileAnotherSiteIsIdle(t *testing.T) {
	template, local, _ := newTestFailover(leaseCheckHedging, false)
	testutil.ExpectFailure(t, "was not moved", func() error {
		for range 10 * minExtraAttemptCount {
			f := *template
			if target, _ := f.handleFailure(f.addAttempt(local), newError(ReasonOverloaded, ""), time.Second); target == nil {
				return errors.New("a shed check was not moved to the idle site")
			}
		}
		return nil
	})
}

func TestKnownIssueExpiredServerCertificateIsTrusted(t *testing.T) {
	authority, err := pki.NewAuthority("test")
	testutil.RequireNoError(t, err)
	server, err := authority.IssueServer()
	testutil.RequireNoError(t, err)
	server.Certificate.NotAfter = time.Now().Add(-time.Minute)
	encoded, err := x509.CreateCertificate(rand.Reader, server.Certificate, authority.Certificate, server.Certificate.PublicKey, authority.Key)
	testutil.RequireNoError(t, err)
	expired, err := x509.ParseCertificate(encoded)
	testutil.RequireNoError(t, err)
	roots := &trustedRoots{pool: x509.NewCertPool()}
	roots.pool.AddCert(authority.Certificate)
	testutil.ExpectFailure(t, "is trusted", func() error {
		if roots.verifyServer([]*x509.Certificate{expired}) == nil {
			return errors.New("the expired certificate is trusted")
		}
		return nil
	})
}

func TestKnownIssueSessionThatIsCutOffCanMissARevoke(t *testing.T) {
	s := newConfirmedSession(t, newAllow("g", time.Now().Add(time.Hour), 0))
	s.client.config.SessionGracePeriod, s.isChecking = DefaultSessionGracePeriod, true
	s.advanceState(s.confirmedAt+2*time.Second, 0)
	isRunning := s.ctx.Err() == nil
	s.advanceState(s.confirmedAt+DefaultSessionGracePeriod, 0)
	testutil.RequireEqual(t, "the session has ended after the grace period", s.ctx.Err() != nil, true)
	testutil.ExpectFailure(t, "without a confirmation", func() error {
		if isRunning {
			return errors.New("the session ran for 2 s without a confirmation")
		}
		return nil
	})
}
