package admin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/protocol/recovery"
)

// fakeReplica reports a fixed status, and records the entries of PutNode.
type fakeReplica struct {
	pb.UnimplementedAdminServiceServer
	status   *pb.GetStatusResponse
	mutex    sync.Mutex
	putNodes []*pb.Node
}

func (r *fakeReplica) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	return r.status, nil
}

func (r *fakeReplica) PutNode(_ context.Context, request *pb.PutNodeRequest) (*pb.WriteResult, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.putNodes = append(r.putNodes, request.GetNode())
	return &pb.WriteResult{}, nil
}

func (r *fakeReplica) listPutNodes() []*pb.Node {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.putNodes
}

// startFakeCluster creates a deployment of the voters a1, a2, b1, b2 and c1. One fakeReplica answers for all of them,
// with the status of a healthy cluster as editStatus has changed it.
func startFakeCluster(t *testing.T, editStatus func(*pb.GetStatusResponse)) (*Cluster, *fakeReplica) {
	spec := deployment.Spec{HostClock: config.HostClockMayFreeze, WitnessSource: config.WitnessSourceKernel, Admin: deployment.DefaultAdmin}
	for _, name := range []string{"a1", "a2", "b1", "b2", "c1"} {
		voter, err := deployment.NewNodeSpec(name, name[:1], name+".invalid")
		testutil.RequireNoError(t, err)
		spec.Voters = append(spec.Voters, voter)
	}
	files := deployment.Deployment(t.TempDir())
	testutil.RequireNoError(t, files.Create(spec))
	nodeConfig, err := config.Load(files.GetConfigPath("a1"))
	testutil.RequireNoError(t, err)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	replica := &fakeReplica{status: &pb.GetStatusResponse{Node: "a1", ClusterId: nodeConfig.ClusterID, Phase: recovery.PhaseServing}}
	for _, node := range nodeConfig.Nodes {
		entry := node.ToProto()
		entry.GrpcAddress = listener.Addr().String()
		replica.status.Nodes = append(replica.status.Nodes, &pb.NodeStatus{Node: entry, Reachable: true})
	}
	editStatus(replica.status)

	clientConfig := client.Config{TLSConfig: serveReplica(t, replica, listener), CallTimeout: 30 * time.Second, DisableDiscovery: true}
	cluster, err := OpenCluster(clientConfig, []Target{{Endpoint: client.Endpoint{Address: listener.Addr().String()}}}, files)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { cluster.Client.Close() })
	return cluster, replica
}

// serveReplica returns the TLS configuration of a client.
func serveReplica(t *testing.T, replica *fakeReplica, listener net.Listener) *tls.Config {
	authority, err := pki.NewAuthority("test")
	testutil.RequireNoError(t, err)
	identity, err := authority.IssueServer("127.0.0.1")
	testutil.RequireNoError(t, err)
	certificate := &tls.Certificate{Certificate: [][]byte{identity.Certificate.Raw}, PrivateKey: identity.Key}
	server := grpc.NewServer(grpc.Creds(credentials.NewServerTLSFromCert(certificate)))
	pb.RegisterAdminServiceServer(server, replica)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	roots := x509.NewCertPool()
	roots.AddCert(authority.Certificate)
	return &tls.Config{RootCAs: roots}
}
