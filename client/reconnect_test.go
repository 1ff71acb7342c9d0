package client_test

import (
	"crypto/tls"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire/directstream"
)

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

func TestLostConnectionStartsADiscovery(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster(t)
	b1, a1, moved := cluster.addReplica("b1"), cluster.addReplica("a1"), cluster.addReplica("a2")
	listNode := func(r *fakeReplica) {
		b1.nodes.Store(&[]*pb.NodeStatus{{Node: &pb.Node{Site: "a", GrpcAddress: r.address}}})
	}
	listNode(a1)
	cluster.config.Endpoints, cluster.config.DisableDiscovery = []client.Endpoint{{Address: b1.address}}, false
	sdk := cluster.newClient()
	testutil.WaitUntil(t, testTimeout, "a1 answers", func() bool { return getAnsweringReplica(t, sdk) == "a1" })
	listNode(moved)
	a1.stopServer()
	// The periodic discovery takes at least 30 s.
	testutil.WaitUntil(t, 20*time.Second, "the moved node answers", func() bool { return getAnsweringReplica(t, sdk) == "a2" })
}
