package client_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/loopback"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/wire/directstream"
)

// testTimeout only ends a test that would otherwise hang.
const testTimeout = 30 * time.Second

var aliceQuery = client.Query{Subject: "user:alice", Action: "read", Resource: "reports/q1"}

// fakeCluster is a CA and the fake replicas whose certificates it signed.
type fakeCluster struct {
	t         testing.TB
	authority *pki.Authority
	serverTLS *tls.Config
	config    client.Config
	// isGRPCOnly makes the replicas decline direct streams, as a proxy that terminates TLS does.
	isGRPCOnly       bool
	extraDelayMillis uint32
	// sendsDigests adds the discovery digest to the answers to heartbeats.
	sendsDigests atomic.Bool
	// network is nil unless the test has fake time.
	network *fakeNetwork
}

func newFakeCluster(t testing.TB) *fakeCluster {
	directory := t.TempDir()
	config := client.Config{
		CAFile: filepath.Join(
			directory,
			"ca.crt",
		),
		CertFile:         filepath.Join(directory, "client.crt"),
		KeyFile:          filepath.Join(directory, "client.key"),
		Site:             "a",
		DisableDiscovery: true,
		CheckTimeout:     testTimeout,
		CallTimeout:      testTimeout,
	}
	authority, err := pki.NewAuthority("test")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, pki.WriteCertificate(config.CAFile, authority.Certificate))
	caller, err := authority.IssueClient("user:alice", time.Hour)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, caller.Write(config.CertFile, config.KeyFile))
	server, err := authority.IssueServer()
	testutil.RequireNoError(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(authority.Certificate)
	return &fakeCluster{t: t, authority: authority, config: config, serverTLS: &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{server.Certificate.Raw}, PrivateKey: server.Key}},
		ClientAuth:   tls.VerifyClientCertIfGiven,
		ClientCAs:    roots,
	}}
}

// addReplica starts a replica and adds it to the configuration. Its site is the first letter of name.
func (c *fakeCluster) addReplica(name string) *fakeReplica {
	r := &fakeReplica{cluster: c, name: name}
	r.sessions.replica = r
	r.startServer()
	c.t.Cleanup(func() { r.stopServer() })
	c.config.Endpoints = append(c.config.Endpoints, client.Endpoint{Address: r.address, Site: name[:1]})
	return r
}

func (c *fakeCluster) newClient() *client.Client {
	sdk, err := client.New(c.config)
	testutil.RequireNoError(c.t, err)
	c.t.Cleanup(func() { sdk.Close() })
	return sdk
}

func (c *fakeCluster) newReadyClient() *client.Client {
	sdk := c.newClient()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	testutil.RequireNoError(c.t, sdk.WaitUntilReady(ctx))
	return sdk
}

// fakeReplica allows every check except those of user:mallory, and names itself and
// the resource in the grant ID. Hooks are set before the first client connects.
type fakeReplica struct {
	pb.UnimplementedPermissionServiceServer
	pb.UnimplementedAdminServiceServer
	pb.UnimplementedAuditServiceServer
	pb.UnimplementedBackupServiceServer
	cluster       *fakeCluster
	name, address string
	server        *grpc.Server
	listener      net.Listener
	// stopDirectStreams closes the connections that server has handed over.
	stopDirectStreams context.CancelFunc

	// onMessage sees every stream message, and editResult every result before it is sent.
	onMessage  func(*pb.CheckStreamRequest)
	editResult func(*pb.CheckStreamResult)
	// heldResult delays the result of a check of the resource "held" until it is closed.
	heldResult chan struct{}
	onRevoke   func(context.Context, *pb.RevokeRequest) error
	onBatch    func(*pb.BatchWriteRequest) (*pb.BatchWriteResponse, error)
	onWatch    func(*pb.WatchRequest, pb.AuditService_WatchServer) error
	onExplain  func() error
	nodes      atomic.Pointer[[]*pb.NodeStatus]
	sessions   fakeSessionService
	// access is nil unless the checks follow its grants.
	access *fakeAccess

	trustRecord atomic.Pointer[pb.TrustRecord]
	// streamedRecord has the retirements in the answers to heartbeats.
	streamedRecord atomic.Pointer[pb.TrustRecord]
	auditSegment   atomic.Pointer[pb.ReadAuditSegmentResponse]
	// refusesContexts makes checks fail as at a replica or an agent of version 0.4.0.
	refusesContexts bool
	// isWatchIdle makes a watch send only its first response.
	isWatchIdle bool

	// resultDelay postpones the results of checks and no heartbeat, as a quorum round does.
	resultDelay               atomic.Int64
	isSaturated, failsExplain atomic.Bool
	// isPaused stops all answers, as SIGSTOP would. dropsChecks still answers heartbeats.
	isPaused, dropsChecks                                 atomic.Bool
	refusal                                               atomic.Pointer[apierror.Error]
	authorization, streamSerial                           atomic.Value
	directStreamCount, callConnectionCount, statusCount   atomic.Int64
	streamCount, messageCount, heartbeatCount, checkCount atomic.Int64
}

func (r *fakeReplica) openListener() net.Listener {
	if r.cluster.network != nil {
		r.address = r.name + ".test:1"
		return r.cluster.network.addListener(r.address)
	}
	if r.address == "" {
		// An outgoing connection could take an ephemeral port while the replica is stopped.
		port, reservation, err := loopback.ReservePorts(1)
		testutil.RequireNoError(r.cluster.t, err)
		r.cluster.t.Cleanup(func() { _ = reservation.Close() })
		r.address = "127.0.0.1:" + strconv.Itoa(port)
	}
	listener, err := net.Listen("tcp", r.address)
	testutil.RequireNoError(r.cluster.t, err)
	return listener
}

func (r *fakeReplica) startServer() {
	listener := r.openListener()
	tlsConfig := r.cluster.serverTLS.Clone()
	if !r.cluster.isGRPCOnly {
		tlsConfig.NextProtos = []string{directstream.Protocol, directstream.FeedProtocol}
	}
	ctx, cancel := context.WithCancel(context.Background())
	r.stopDirectStreams = cancel
	server := grpc.NewServer(grpc.Creds(fakeCredentials{credentials.NewTLS(tlsConfig), ctx, r}), grpc.WaitForHandlers(true),
		grpc.MaxConcurrentStreams(fakeMaxStreamCount))
	pb.RegisterPermissionServiceServer(server, r)
	pb.RegisterAdminServiceServer(server, r)
	pb.RegisterAuditServiceServer(server, r)
	pb.RegisterBackupServiceServer(server, r)
	pb.RegisterSessionServiceServer(server, &r.sessions)
	r.server, r.listener = server, listener
	go func() { _ = server.Serve(listener) }()
}

func (r *fakeReplica) stopServer() {
	r.stopDirectStreams()
	r.server.Stop()
	_ = r.listener.Close() // Stop leaves it open if Serve has not started yet.
}

// fakeCredentials serves a direct stream in the handshake, which grpc.Server.Stop waits for.
type fakeCredentials struct {
	credentials.TransportCredentials
	ctx     context.Context
	replica *fakeReplica
}

func (c fakeCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, info, err := c.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	protocol := info.(credentials.TLSInfo).State.NegotiatedProtocol
	if protocol != directstream.Protocol && protocol != directstream.FeedProtocol {
		c.replica.callConnectionCount.Add(1)
		return connection, info, nil
	}
	ctx, cancel := context.WithCancel(peer.NewContext(c.ctx, &peer.Peer{AuthInfo: info}))
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Time{}) // gRPC limits a handshake to two minutes.
	stream := fakeDirectStream{directstream.New(connection)}
	authorization, err := stream.ReceiveMessage(1 << 20)
	if protocol == directstream.FeedProtocol {
		_, err = stream.ReceiveMessage(1 << 20) // A fake feed stays silent until it is closed.
	} else if err == nil {
		c.replica.directStreamCount.Add(1)
		err = c.replica.serveStream(ctx, stream, string(authorization))
	}
	return nil, nil, err
}

type fakeStream interface {
	Send(*pb.CheckStreamResponse) error
	Recv() (*pb.CheckStreamRequest, error)
}

type fakeDirectStream struct{ *directstream.Stream }

func (s fakeDirectStream) Send(response *pb.CheckStreamResponse) error {
	message, err := response.MarshalVT()
	return errors.Join(err, s.SendMessage(message))
}

func (s fakeDirectStream) Recv() (*pb.CheckStreamRequest, error) {
	message, err := s.ReceiveMessage(1 << 20)
	request := &pb.CheckStreamRequest{}
	return request, errors.Join(err, request.UnmarshalVT(message))
}

func (r *fakeReplica) waitWhilePaused(ctx context.Context) error {
	for r.isPaused.Load() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return ctx.Err()
}

func (r *fakeReplica) decideCheck(id uint64, check *pb.CheckRequest, now time.Time) *pb.CheckStreamResult {
	result := &pb.CheckStreamResult{Id: id, Reason: pb.Reason_NO_GRANT}
	switch refusal := r.refusal.Load(); {
	case refusal != nil:
		result.Error = refusal.ToProto()
	case r.refusesContexts && check.GetContext() != nil:
		result.Error = apierror.New(apierror.InvalidArgument, "unknown field number 5 in grantd.v1.CheckRequest").ToProto()
	case check.GetResource() == "":
		result.Error = apierror.NewInvalid("resource", "is empty").ToProto()
	case check.GetSubject() != "user:mallory":
		result.Reason, result.GrantId, result.ExpiresAtUnixNanos = pb.Reason_ALLOWED, r.name+" "+check.GetResource(), now.Add(
			time.Hour,
		).UnixNano()
	}
	if r.editResult != nil {
		r.editResult(result)
	}
	return result
}

func (r *fakeReplica) CheckStream(stream pb.PermissionService_CheckStreamServer) error {
	return r.serveStream(stream.Context(), stream, strings.Join(metadata.ValueFromIncomingContext(stream.Context(), "authorization"), ","))
}

func (r *fakeReplica) serveStream(ctx context.Context, stream fakeStream, authorization string) error {
	r.streamCount.Add(1)
	r.authorization.Store(authorization)
	r.streamSerial.Store(getPeerSerial(ctx))
	var sendMutex sync.Mutex
	send := func(now time.Time, results ...*pb.CheckStreamResult) {
		sendMutex.Lock()
		defer sendMutex.Unlock()
		earliest := now.UnixNano() - 1
		if r.access != nil {
			earliest -= r.access.intervalWidth.Load()
		}
		_ = stream.Send(&pb.CheckStreamResponse{
			Results: results, Index: 7, EarliestUnixNanos: earliest, LatestUnixNanos: now.UnixNano(), Saturated: r.isSaturated.Load(),
			ExtraDelayMillis: r.cluster.extraDelayMillis,
		})
	}
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := r.waitWhilePaused(ctx); err != nil {
			return err
		}
		if r.onMessage != nil {
			r.onMessage(request)
		}
		now := time.Now()
		if len(request.GetChecks()) == 0 {
			r.heartbeatCount.Add(1)
			if refusal := r.refusal.Load(); refusal != nil {
				send(now, &pb.CheckStreamResult{Error: refusal.ToProto()})
			} else {
				sendMutex.Lock()
				_ = stream.Send(&pb.CheckStreamResponse{
					DiscoveryDigest: r.computeDiscoveryDigest(), ExtraDelayMillis: r.cluster.extraDelayMillis,
					Retirements: r.streamedRecord.Load().GetRetirements(),
				})
				sendMutex.Unlock()
			}
			continue
		}
		r.messageCount.Add(1)
		r.checkCount.Add(int64(len(request.GetChecks())))
		var results []*pb.CheckStreamResult
		for i, check := range request.GetChecks() {
			result := r.decideCheck(request.GetFirstId()+uint64(i), check, now)
			if check.GetAction() == "expensive" {
				sendMutex.Lock()
				_ = stream.Send(&pb.CheckStreamResponse{ExpensiveIds: []uint64{result.Id}})
				sendMutex.Unlock()
			}
			if check.GetResource() != "held" {
				results = append(results, result)
				continue
			}
			go func() {
				select {
				case <-r.heldResult:
					send(now, result)
				case <-ctx.Done():
				}
			}()
		}
		switch delay := time.Duration(r.resultDelay.Load()); {
		case len(results) == 0 || r.dropsChecks.Load():
		case delay > 0:
			time.AfterFunc(delay, func() { send(now, results...) })
		default:
			send(now, results...)
		}
	}
}

func (r *fakeReplica) Check(ctx context.Context, check *pb.CheckRequest) (*pb.CheckResponse, error) {
	if err := r.waitWhilePaused(ctx); err != nil {
		return nil, err
	}
	r.checkCount.Add(1)
	now := time.Now()
	result := r.decideCheck(1, check, now)
	if result.GetError() != nil {
		return nil, apierror.FromProto(result.GetError())
	}
	response := &pb.CheckResponse{
		Allowed: result.GetReason() == pb.Reason_ALLOWED, Reason: result.GetReason(), GrantId: result.GetGrantId(), Index: 7,
		Interval: &pb.Interval{Earliest: timestamppb.New(now.Add(-1)), Latest: timestamppb.New(now)},
	}
	if response.GetAllowed() {
		response.ExpiresAt = timestamppb.New(time.Unix(0, result.GetExpiresAtUnixNanos()))
	}
	return response, nil
}

func (r *fakeReplica) BatchCheck(ctx context.Context, request *pb.BatchCheckRequest) (*pb.BatchCheckResponse, error) {
	response := &pb.BatchCheckResponse{}
	for _, check := range request.GetChecks() {
		result, err := r.Check(ctx, check)
		if err != nil {
			return nil, err
		}
		response.Results = append(response.Results, result)
	}
	return response, nil
}

func (r *fakeReplica) Revoke(ctx context.Context, request *pb.RevokeRequest) (*pb.WriteResult, error) {
	if r.onRevoke != nil {
		if err := r.onRevoke(ctx, request); err != nil {
			return nil, err
		}
	}
	return &pb.WriteResult{Index: 7}, r.waitWhilePaused(ctx)
}

func (r *fakeReplica) BatchWrite(_ context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	return r.onBatch(request)
}

func (r *fakeReplica) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	r.statusCount.Add(1)
	return &pb.GetStatusResponse{
		Node: r.name, Ready: r.refusal.Load() == nil,
		TrustRecord: r.trustRecord.Load(), Nodes: *cmp.Or(r.nodes.Load(), &[]*pb.NodeStatus{}),
	}, nil
}

func requireReason(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || client.AsError(err).Reason != expected {
		t.Fatalf("got error %v, expected reason %s", err, expected)
	}
}

// getAnsweringReplica runs a check that must allow, and returns the replica that answered it.
func getAnsweringReplica(t testing.TB, sdk *client.Client) string {
	t.Helper()
	decision, err := sdk.Check(t.Context(), aliceQuery)
	testutil.RequireNoError(t, err)
	name, _, _ := strings.Cut(decision.GrantID, " ")
	return name
}

// runForEachTransport runs test with checks on a direct stream, on a gRPC stream and in unary calls.
func runForEachTransport(t *testing.T, test func(*testing.T, *fakeCluster)) {
	runForTransports(t, test, "direct", "grpc", "unary")
}

func runForEachStream(t *testing.T, test func(*testing.T, *fakeCluster)) {
	runForTransports(t, test, "direct", "grpc")
}

func runForTransports(t *testing.T, test func(*testing.T, *fakeCluster), names ...string) {
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			cluster := newFakeCluster(t)
			cluster.isGRPCOnly, cluster.config.UnaryChecks = name == "grpc", name == "unary"
			test(t, cluster)
		})
	}
}
