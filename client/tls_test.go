package client_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

func TestServerCertificateIsVerifiedWithoutTheWallClock(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.addReplica("a1")
	var err error
	cluster.config.TLSConfig, err = client.NewTLSConfig(cluster.config.CAFile, cluster.config.CertFile, cluster.config.KeyFile)
	testutil.RequireNoError(t, err)
	cluster.config.TLSConfig.Time = func() time.Time { return time.Unix(0, 0) }
	getAnsweringReplica(t, cluster.newClient())
}

func TestUntrustedServerIsRefused(t *testing.T) {
	foreign := newFakeCluster(t)
	foreign.addReplica("a1")
	foreign.config.CAFile = newFakeCluster(t).config.CAFile

	// A caller's certificate has the right CA, but neither the name nor the key usage.
	wrongUsage := newFakeCluster(t)
	callerTLS, err := client.NewTLSConfig(wrongUsage.config.CAFile, wrongUsage.config.CertFile, wrongUsage.config.KeyFile)
	testutil.RequireNoError(t, err)
	wrongUsage.serverTLS.Certificates = callerTLS.Certificates
	wrongUsage.addReplica("a1")

	for _, cluster := range []*fakeCluster{foreign, wrongUsage} {
		_, err := cluster.newClient().Check(t.Context(), aliceQuery)
		if requireReason(t, err, client.ReasonUnreachable); !strings.Contains(err.Error(), "x509") {
			t.Errorf("%v does not name the certificate", err)
		}
	}
}

func TestBearerTokenReplacesTheCertificate(t *testing.T) {
	cluster := newFakeCluster(t)
	a1 := cluster.addReplica("a1")
	cluster.config.CertFile, cluster.config.KeyFile = "", ""
	cluster.config.GetToken = func(context.Context) (string, error) { return "secret", nil }
	getAnsweringReplica(t, cluster.newClient())
	if header := a1.authorization.Load(); header != "Bearer secret" {
		t.Errorf("got authorization %q", header)
	}
}

func TestInvalidConfigNamesTheField(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.addReplica("a1")
	for field, edit := range map[string]func(*client.Config){
		"Endpoints":    func(c *client.Config) { c.Endpoints = nil },
		"Endpoints[0]": func(c *client.Config) { c.Endpoints = []client.Endpoint{{Address: "localhost"}} },
		"CAFile":       func(c *client.Config) { c.CAFile = c.KeyFile },
		"CertFile":     func(c *client.Config) { c.KeyFile = "" },
		"HedgeDelay":   func(c *client.Config) { c.HedgeDelay = -1 },
	} {
		config := cluster.config
		edit(&config)
		if _, err := client.New(config); err == nil || !strings.Contains(err.Error(), field) {
			t.Errorf("got error %v, expected one that names %s", err, field)
		}
	}
}

func TestExpiredServerCertificateDecidesNoCheckButTakesARevocation(t *testing.T) {
	runForEachTransport(t, func(t *testing.T, cluster *fakeCluster) {
		t.Parallel()
		a1 := cluster.addReplica("a1")
		var err error
		cluster.config.TLSConfig, err = client.NewTLSConfig(cluster.config.CAFile, cluster.config.CertFile, cluster.config.KeyFile)
		testutil.RequireNoError(t, err)
		// The server's certificate expires with its authority.
		var timeSinceExpiry atomic.Int64
		timeSinceExpiry.Store(int64(time.Minute))
		cluster.config.TLSConfig.Time = func() time.Time {
			return cluster.authority.Certificate.NotAfter.Add(time.Duration(timeSinceExpiry.Load()))
		}
		sdk := cluster.newClient()
		_, checkError := sdk.Check(t.Context(), aliceQuery)
		_, err = sdk.Revoke(t.Context(), &pb.RevokeRequest{GrantId: "g"})
		testutil.RequireNoError(t, err)
		_, err = sdk.GetStatus(t.Context())
		testutil.RequireNoError(t, err)
		_, batchError := sdk.BatchCheck(t.Context(), []client.Query{aliceQuery})
		_, explainError := sdk.Explain(t.Context(), aliceQuery)
		_, _, feedError := sdk.DialFeed(t.Context(), "")
		for _, err := range []error{checkError, batchError, explainError, feedError} {
			if requireReason(t, err, client.ReasonUnreachable); !strings.Contains(err.Error(), "has expired") {
				t.Errorf("%v does not name the expiry", err)
			}
		}
		testutil.RequireEqual(t, "check count of a1", a1.checkCount.Load(), 0)

		timeSinceExpiry.Store(0)
		testutil.WaitUntil(t, testTimeout, "a check is decided", func() bool {
			_, err := sdk.Check(t.Context(), aliceQuery)
			return err == nil
		})
	})
}
