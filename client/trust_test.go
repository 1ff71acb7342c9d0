package client_test

import (
	"crypto/tls"
	"os"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/pki"
)

func TestRemovedAuthorityEndsOpenConnections(t *testing.T) {
	runForEachTransport(t, func(t *testing.T, cluster *fakeCluster) {
		t.Parallel()
		cluster.addReplica("a1")
		sdk := cluster.newReadyClient()
		getAnsweringReplica(t, sdk)
		other, err := pki.NewAuthority("other")
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, pki.WriteCertificate(cluster.config.CAFile+".new", other.Certificate))
		testutil.RequireNoError(t, os.Rename(cluster.config.CAFile+".new", cluster.config.CAFile))
		testutil.WaitUntil(t, testTimeout, "the replica is distrusted", func() bool {
			_, err := sdk.Check(t.Context(), aliceQuery)
			return err != nil
		})
	})
}

// addReplicaWithOwnKey also returns the fingerprint of the replica's server key.
func (c *fakeCluster) addReplicaWithOwnKey(name string) (*fakeReplica, []byte) {
	server, err := c.authority.IssueServer()
	testutil.RequireNoError(c.t, err)
	c.serverTLS.Certificates = []tls.Certificate{{Certificate: [][]byte{server.Certificate.Raw}, PrivateKey: server.Key}}
	return c.addReplica(name), pki.GetKeyFingerprint(server.Certificate)
}

func signRetirement(t *testing.T, authority *pki.Authority, keyFingerprint []byte) []*pb.ServerKeyRetirement {
	retirement, err := authority.SignRetirement(keyFingerprint)
	testutil.RequireNoError(t, err)
	return []*pb.ServerKeyRetirement{retirement}
}

// The replaced machine is the nearest, answers everything, and reports no retirement.
func TestReplacedMachineDecidesNoCheck(t *testing.T) {
	runForEachTransport(t, func(t *testing.T, cluster *fakeCluster) {
		t.Parallel()
		cluster.config.DisableDiscovery = false
		_, replacedKey := cluster.addReplicaWithOwnKey("a1")
		remaining, _ := cluster.addReplicaWithOwnKey("b1")
		remaining.trustRecord.Store(&pb.TrustRecord{Retirements: signRetirement(t, cluster.authority, replacedKey)})
		// Only the replaced machine could decide a check.
		remaining.refusal.Store(apierror.New(apierror.NoQuorum, "no majority"))
		cluster.config.CheckTimeout = time.Second
		sdk := cluster.newClient()
		testutil.WaitUntil(t, testTimeout, "the replaced machine is refused", func() bool {
			_, err := sdk.Check(t.Context(), aliceQuery)
			return err != nil && (strings.Contains(err.Error(), "is retired") || strings.Contains(err.Error(), "no majority"))
		})
	})
}

// The remaining replica is a spare standby, which gets the fewest heartbeats.
func TestStandbyStreamRetiresAReplacedMachine(t *testing.T) {
	runForEachTransport(t, useFakeTime(func(t *testing.T, cluster *fakeCluster) {
		_, replacedKey := cluster.addReplicaWithOwnKey("a1")
		remaining, _ := cluster.addReplicaWithOwnKey("b1")
		sdk := cluster.newReadyClient()
		time.Sleep(time.Second)
		testutil.RequireEqual(t, "answering replica", getAnsweringReplica(t, sdk), "a1")
		remaining.streamedRecord.Store(&pb.TrustRecord{Retirements: signRetirement(t, cluster.authority, replacedKey)})
		time.Sleep(12 * time.Second)
		testutil.RequireEqual(t, "answering replica", getAnsweringReplica(t, sdk), "b1")
	}))
}

func TestOnlyTheIssuerOfAServerCertificateRetiresIt(t *testing.T) {
	cluster := newFakeCluster(t)
	_, key := cluster.addReplicaWithOwnKey("a1")
	other, err := pki.NewAuthority("other")
	testutil.RequireNoError(t, err)
	altered := signRetirement(t, cluster.authority, make([]byte, len(key)))
	altered[0].KeyFingerprints[0] = key
	for name, test := range map[string]struct {
		retirements []*pb.ServerKeyRetirement
		isRefused   bool
	}{
		"the issuer retires the key":        {signRetirement(t, cluster.authority, key), true},
		"the issuer retires itself":         {signRetirement(t, cluster.authority, pki.GetKeyFingerprint(cluster.authority.Certificate)), true},
		"the issuer retires another key":    {signRetirement(t, cluster.authority, make([]byte, len(key))), false},
		"another authority retires the key": {signRetirement(t, other, key), false},
		"another authority retires itself":  {signRetirement(t, other, pki.GetKeyFingerprint(other.Certificate)), false},
		"the list was altered":              {altered, false},
		"the signature is missing":          {[]*pb.ServerKeyRetirement{{KeyFingerprints: [][]byte{key}}}, false},
	} {
		cluster.config.Retirements = test.retirements
		if _, err := cluster.newClient().GetStatus(t.Context()); (err != nil) != test.isRefused {
			t.Errorf("%s: GetStatus returned the error %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}
