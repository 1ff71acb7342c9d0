package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/wire/directstream"
)

// renewCertificate replaces the caller's files, and returns the new serial number.
func (c *fakeCluster) renewCertificate() string {
	pair, err := c.authority.IssueClient("user:alice", time.Hour)
	testutil.RequireNoError(c.t, err)
	testutil.RequireNoError(c.t, pair.Write(c.config.CertFile+".new", c.config.KeyFile+".new"))
	for _, path := range []string{c.config.CertFile, c.config.KeyFile} {
		testutil.RequireNoError(c.t, os.Rename(path+".new", path))
	}
	return pair.Certificate.SerialNumber.String()
}

func getPeerSerial(ctx context.Context) string {
	caller, _ := peer.FromContext(ctx)
	info, _ := caller.AuthInfo.(credentials.TLSInfo)
	if chain := info.State.PeerCertificates; len(chain) > 0 {
		return chain[0].SerialNumber.String()
	}
	return ""
}

// Watch sends the serial number of the caller's certificate as the cursor.
func (r *fakeReplica) Watch(request *pb.WatchRequest, stream pb.AuditService_WatchServer) error {
	if r.onWatch != nil {
		return r.onWatch(request, stream)
	}
	for ; ; time.Sleep(10 * time.Millisecond) {
		if err := stream.Send(&pb.WatchResponse{Cursor: getPeerSerial(stream.Context())}); err != nil {
			return err
		}
		if r.isWatchIdle {
			<-stream.Context().Done()
		}
	}
}

func TestRenewedCertificateReplacesEveryConnectionWithoutFailingCalls(t *testing.T) {
	runForEachStream(t, func(t *testing.T, cluster *fakeCluster) {
		t.Parallel()
		a1 := cluster.addReplica("a1")
		writeSerials := make(chan string, 1)
		a1.onRevoke = func(ctx context.Context, _ *pb.RevokeRequest) error {
			writeSerials <- getPeerSerial(ctx)
			return nil
		}
		sdk := cluster.newReadyClient()
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout/2)
		defer cancel()

		var renewedSerial string
		for response, err := range sdk.Watch(ctx, "") {
			if err != nil {
				t.Fatalf("the watch ended before it presented the renewed certificate: %v", err)
			}
			getAnsweringReplica(t, sdk)
			if renewedSerial == "" {
				renewedSerial = cluster.renewCertificate()
			} else if response.GetCursor() == renewedSerial {
				break
			}
		}
		_, err := sdk.Revoke(ctx, &pb.RevokeRequest{})
		testutil.RequireNoError(t, err)
		if serial := <-writeSerials; serial != renewedSerial {
			t.Errorf("a write presented the serial number %s, expected %s", serial, renewedSerial)
		}
		testutil.WaitUntil(t, testTimeout, "the check stream presents the renewed certificate", func() bool {
			getAnsweringReplica(t, sdk)
			return a1.streamSerial.Load() == renewedSerial
		})
		if count := a1.streamCount.Load(); count != 2 {
			t.Errorf("opened %d streams, expected 2", count)
		}
	})
}

func TestInvalidCertificateFileKeepsLoadedVersionWhileCAFileIsReloaded(t *testing.T) {
	t.Parallel()
	cluster, foreign := newFakeCluster(t), newFakeCluster(t)
	cluster.addReplica("a1")
	testutil.RequireNoError(t, os.Rename(foreign.config.CAFile, cluster.config.CAFile))
	tlsConfig, err := client.NewTLSConfig(cluster.config.CAFile, cluster.config.CertFile, cluster.config.KeyFile)
	testutil.RequireNoError(t, err)

	testutil.RequireNoError(t, os.Rename(foreign.config.KeyFile, cluster.config.KeyFile))
	testutil.RequireNoError(t, os.WriteFile(cluster.config.CAFile, pki.EncodeCertificates(cluster.authority.Certificate), 0o600))
	cluster.config.TLSConfig = tlsConfig
	sdk := cluster.newClient()
	testutil.WaitUntil(t, testTimeout/2, "the new CA file verifies the replica", func() bool {
		_, err := sdk.Check(t.Context(), aliceQuery)
		return err == nil
	})
	if certificate, err := tlsConfig.GetClientCertificate(&tls.CertificateRequestInfo{}); err != nil || certificate.Leaf == nil {
		t.Errorf("got the certificate %v and the error %v, expected the loaded certificate", certificate, err)
	}
}

func TestFeedEndsWithItsCertificate(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster(t)
	cluster.serverTLS.NextProtos = []string{directstream.FeedProtocol}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", cluster.serverTLS)
	testutil.RequireNoError(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				_, _ = io.Copy(io.Discard, connection)
			}()
		}
	}()
	cluster.config.Endpoints = []client.Endpoint{{Address: listener.Addr().String(), Site: "a"}}
	feed, _, err := cluster.newClient().DialFeed(t.Context(), "")
	testutil.RequireNoError(t, err)
	renewed, err := cluster.authority.IssueClient("user:alice", time.Hour)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, feed.SetDeadline(time.Now().Add(testTimeout)))
	testutil.RequireNoError(t, renewed.Write(cluster.config.CertFile+".new", cluster.config.KeyFile+".new"))
	for _, path := range []string{cluster.config.CertFile, cluster.config.KeyFile} {
		testutil.RequireNoError(t, os.Rename(path+".new", path))
	}
	if _, err := feed.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the feed still uses the previous certificate")
	}
}
