package admin

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/protocol/recovery"
)

// fakeReplica reports a fixed status, and records the entries of PutNode.
type fakeReplica struct {
	pb.UnimplementedAdminServiceServer
	pb.UnimplementedElevationServiceServer
	status   *pb.GetStatusResponse
	mutex    sync.Mutex
	putNodes []*pb.Node
	// staleStatus, if set, is reported until a linearizable read.
	staleStatus atomic.Pointer[pb.GetStatusResponse]
	// refusesWrites fails PutNode after it has recorded the entry.
	refusesWrites atomic.Bool
	refusesStatus atomic.Bool
	isConfirmed   atomic.Bool
	stagedNode    atomic.Pointer[pb.Node]
	expectedNode  atomic.Pointer[pb.Node]
	// expectedGeneration and serverKeys are those of the latest request.
	expectedGeneration atomic.Uint64
	serverKeys         atomic.Pointer[pb.ServerKeyChange]
	// stagedNodesByKey has the latest entry of StageNode for each replaced_peer_key.
	stagedNodesByKey sync.Map
	// refusesAcceptanceFields imitates a node before version 0.6.0.
	refusesAcceptanceFields atomic.Bool
}

func (r *fakeReplica) StageNode(_ context.Context, request *pb.StageNodeRequest) (*pb.StageNodeResponse, error) {
	r.stagedNode.Store(request.GetNode())
	r.recordChange(request.GetExpectedGeneration(), request.GetServerKeys())
	r.stagedNodesByKey.Store(string(request.GetReplacedPeerKey()), request.GetNode())
	return &pb.StageNodeResponse{}, nil
}

func (r *fakeReplica) ConfirmDisks(context.Context, *pb.ConfirmDisksRequest) (*pb.ConfirmDisksResponse, error) {
	r.isConfirmed.Store(true)
	return &pb.ConfirmDisksResponse{}, nil
}

func (r *fakeReplica) WhoAmI(context.Context, *pb.WhoAmIRequest) (*pb.WhoAmIResponse, error) {
	r.staleStatus.Store(nil)
	return &pb.WhoAmIResponse{}, nil
}

func (r *fakeReplica) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	if r.refusesStatus.Load() {
		return nil, status.Error(codes.PermissionDenied, "refusesStatus is set")
	}
	return cmp.Or(r.staleStatus.Load(), r.status), nil
}

func (r *fakeReplica) PutNode(_ context.Context, request *pb.PutNodeRequest) (*pb.WriteResult, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.putNodes = append(r.putNodes, request.GetNode())
	r.expectedNode.Store(request.GetExpectedNode())
	r.recordChange(request.GetExpectedGeneration(), request.GetServerKeys())
	if r.refusesWrites.Load() {
		return nil, status.Error(codes.PermissionDenied, "refusesWrites is set")
	}
	return &pb.WriteResult{Index: 1}, nil
}

func (r *fakeReplica) RemoveNode(_ context.Context, request *pb.RemoveNodeRequest) (*pb.WriteResult, error) {
	r.recordChange(request.GetExpectedGeneration(), request.GetServerKeys())
	return &pb.WriteResult{Index: 1}, nil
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

	var listeners []net.Listener
	replica := &fakeReplica{status: &pb.GetStatusResponse{Node: "a1", ClusterId: nodeConfig.ClusterID, Phase: recovery.PhaseServing}}
	for _, node := range nodeConfig.Nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testutil.RequireNoError(t, err)
		listeners = append(listeners, listener)
		entry := node.ToProto()
		entry.GrpcAddress = listener.Addr().String()
		replica.status.Nodes = append(replica.status.Nodes, &pb.NodeStatus{Node: entry, Reachable: true})
	}
	editStatus(replica.status)

	clientConfig := client.Config{TLSConfig: serveReplica(t, replica, listeners), CallTimeout: 30 * time.Second, DisableDiscovery: true}
	cluster, err := OpenCluster(clientConfig, []Target{{Endpoint: client.Endpoint{Address: listeners[0].Addr().String()}}}, files)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { cluster.Client.Close() })
	return cluster, replica
}

// serveReplica returns the TLS configuration of a client.
func serveReplica(t *testing.T, replica *fakeReplica, listeners []net.Listener) *tls.Config {
	authority, err := pki.NewAuthority("test")
	testutil.RequireNoError(t, err)
	identity, err := authority.IssueServer("127.0.0.1")
	testutil.RequireNoError(t, err)
	certificate := &tls.Certificate{Certificate: [][]byte{identity.Certificate.Raw}, PrivateKey: identity.Key}
	server := grpc.NewServer(grpc.Creds(credentials.NewServerTLSFromCert(certificate)))
	pb.RegisterAdminServiceServer(server, replica)
	pb.RegisterElevationServiceServer(server, replica)
	for _, listener := range listeners {
		go func() { _ = server.Serve(listener) }()
	}
	t.Cleanup(server.Stop)
	roots := x509.NewCertPool()
	roots.AddCert(authority.Certificate)
	return &tls.Config{RootCAs: roots}
}

// AcceptDataLoss ends staleStatus.
func (r *fakeReplica) AcceptDataLoss(_ context.Context, request *pb.AcceptDataLossRequest) (*pb.AcceptDataLossResponse, error) {
	if r.refusesAcceptanceFields.Load() && request.SizeVT() > 0 {
		return nil, apierror.NewInvalid("body", "unknown field number 2 in grantd.v1.AcceptDataLossRequest")
	}
	r.staleStatus.Store(nil)
	return &pb.AcceptDataLossResponse{}, nil
}

func (r *fakeReplica) recordChange(expectedGeneration uint64, serverKeys *pb.ServerKeyChange) {
	r.expectedGeneration.Store(expectedGeneration)
	r.serverKeys.Store(serverKeys)
}
