package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/delayproxy"
	"polaris.example/grantd/internal/model/apierror"
)

const connectTimeout = 30 * time.Second

// ClusterOptions configures a ClusterTarget.
type ClusterOptions struct {
	// Description lists the replicas to use. The load authenticates as its admin.
	Description config.Description
	// Site, if set, is the only site with clients, as on one of several load machines.
	Site string
	// KeepRemoteStandby keeps connections to the other sites open, for runs with faults.
	// Unary checks then go through the SDK, which fails over, instead of a generated client.
	KeepRemoteStandby bool
	// UsesDiscovery leaves the SDK's discovery on, as the hosts of a fleet do.
	UsesDiscovery bool
	// UsesFrameCheckers sends unary gRPC checks to the first replica of each site, without grpc-go.
	UsesFrameCheckers bool
	// GetRoundTrip, if set, returns the delay that the SDK's connections add between two
	// sites. They then bypass the dev cluster's proxies, which the replicas depend on.
	GetRoundTrip func(firstSite, secondSite string) time.Duration
	// Agents, if set, get the checks in place of the replicas.
	Agents []AgentEndpoint
	// GetPID, if set, returns the local process of a node, whose CPU time and memory are then reported.
	GetPID func(node string) (int, error)
	// IssueCredentials, if set, creates a client certificate for a further caller.
	IssueCredentials func(subject string) (config.Credentials, error)
}

// ClusterTarget is a running grantd cluster.
type ClusterTarget struct {
	options   ClusterOptions
	tlsConfig *tls.Config
	caller    string
	sites     []Site
	// agentCursors select the next agent of each site. They start at random, so that shards use different ones.
	agentCursors map[string]*atomic.Uint64
	// statusClients has one client per node of the description.
	statusClients []*client.Client
}

// NewClusterTarget does not wait for the cluster. Close the result.
func NewClusterTarget(options ClusterOptions) (*ClusterTarget, error) {
	description := options.Description
	tlsConfig, err := client.NewTLSConfig(description.CAFile, description.Admin.CertFile, description.Admin.KeyFile)
	if err != nil {
		return nil, err
	}
	keyPair, err := tls.LoadX509KeyPair(description.Admin.CertFile, description.Admin.KeyFile)
	if err != nil {
		return nil, err
	}
	t := &ClusterTarget{options: options, tlsConfig: tlsConfig, caller: keyPair.Leaf.Subject.CommonName}
	if uris := keyPair.Leaf.URIs; len(uris) == 1 && uris[0].Scheme == "spiffe" {
		t.caller = uris[0].String()
	}
	t.sites = slices.DeleteFunc(listSites(description.Nodes), func(site Site) bool { return options.Site != "" && site.Name != options.Site })
	for _, node := range description.Nodes {
		statusClient, err := client.New(
			client.Config{Endpoints: []client.Endpoint{{Address: node.GRPCAddress}}, TLSConfig: tlsConfig, DisableDiscovery: true},
		)
		if err != nil {
			return nil, errors.Join(err, t.Close())
		}
		t.statusClients = append(t.statusClients, statusClient)
	}
	t.agentCursors = map[string]*atomic.Uint64{}
	for i, site := range t.sites {
		t.agentCursors[site.Name] = new(atomic.Uint64)
		t.agentCursors[site.Name].Store(uint64(rand.Uint32()))
		if options.KeepRemoteStandby {
			t.sites[i].StandbyCount = len(listSites(description.Nodes)) - 1
		}
	}
	if len(t.sites) == 0 {
		return nil, errors.Join(fmt.Errorf("the cluster has no node at site %q", options.Site), t.Close())
	}
	return t, nil
}

func listSites(nodes []config.NodeEndpoints) (sites []Site) {
	for _, node := range nodes {
		if i := slices.IndexFunc(sites, func(site Site) bool { return site.Name == node.Site }); i >= 0 {
			sites[i].ReplicaCount++
		} else {
			sites = append(sites, Site{Name: node.Site, ReplicaCount: 1})
		}
	}
	return sites
}

// Close closes the connections that SampleServers uses.
func (t *ClusterTarget) Close() (err error) {
	for _, statusClient := range t.statusClients {
		err = errors.Join(err, statusClient.Close())
	}
	return err
}

// GetSites implements Target.
func (t *ClusterTarget) GetSites() []Site { return t.sites }

// GetCaller implements Target.
func (t *ClusterTarget) GetCaller() string { return t.caller }

func (t *ClusterTarget) connectClient(ctx context.Context, site string, isUnary bool) (*client.Client, error) {
	settings := client.Config{
		Site: site, TLSConfig: t.tlsConfig, DisableDiscovery: !t.options.UsesDiscovery, DisableRemoteStandby: !t.options.KeepRemoteStandby,
		UnaryChecks: isUnary, CheckTimeout: checkTimeout,
	}
	roundTrips := map[string]time.Duration{}
	for _, node := range t.options.Description.Nodes {
		address := node.GetGRPCAddress(site)
		if t.options.GetRoundTrip != nil {
			address = node.GRPCAddress
			roundTrips[address] = t.options.GetRoundTrip(site, node.Site)
		}
		settings.Endpoints = append(settings.Endpoints, client.Endpoint{Address: address, Site: node.Site})
	}
	settings.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		return delayproxy.DialWithDelay(ctx, address, roundTrips[address])
	}
	sdk, err := client.New(settings)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if err := sdk.WaitUntilReady(ctx); err != nil {
		return nil, errors.Join(err, sdk.Close())
	}
	return sdk, nil
}

func (t *ClusterTarget) listAddresses(site string) (grpcAddresses, httpURLs []string) {
	for _, node := range t.options.Description.Nodes {
		if node.Site == site {
			grpcAddresses, httpURLs = append(grpcAddresses, node.GRPCAddress), append(httpURLs, node.HTTPURL)
		}
	}
	return grpcAddresses, httpURLs
}

// NewChecker implements Target.
func (t *ClusterTarget) NewChecker(ctx context.Context, site string, transport Interface) (Checker, error) {
	addresses, urls := t.listAddresses(site)
	switch {
	case transport == InterfaceInProcess:
		return t.newInProcessChecker(ctx, site)
	case len(t.options.Agents) > 0:
		return t.newAgentChecker(ctx, site, transport)
	case transport == InterfaceSDK || transport == InterfaceGRPC && t.options.KeepRemoteStandby:
		return t.connectClient(ctx, site, transport == InterfaceGRPC)
	case transport == InterfaceGRPC && t.options.UsesFrameCheckers:
		return connectFrameChecker(ctx, addresses[0], t.tlsConfig)
	}
	return connectPlainChecker(ctx, transport, addresses, urls, t.tlsConfig)
}

// connectPlainChecker returns a client without the SDK. If tlsConfig is nil, addresses and urls are the paths of Unix sockets.
func connectPlainChecker(ctx context.Context, transport Interface, addresses, urls []string, tlsConfig *tls.Config) (Checker, error) {
	if transport == InterfaceJSON {
		return connectJSONChecker(ctx, urls, tlsConfig)
	}
	plain, err := connectPlainClient(ctx, addresses, tlsConfig)
	if transport == InterfaceBatch {
		return &batchChecker{plainClient: plain}, err
	}
	return plain, err
}

// NewWriter implements Target.
func (t *ClusterTarget) NewWriter(ctx context.Context, site string) (Writer, error) {
	sdk, err := t.connectClient(ctx, site, false)
	if err != nil {
		return nil, err
	}
	return sdkWriter{sdk}, nil
}

// SampleServers implements Target.
func (t *ClusterTarget) SampleServers(ctx context.Context) []ServerSample {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	samples := make([]ServerSample, len(t.statusClients))
	var samplers sync.WaitGroup
	for i, node := range t.options.Description.Nodes {
		samplers.Go(func() {
			samples[i] = t.sampleNodeProcess(node.Name)
			samples[i].Name, samples[i].Site = node.Name, node.Site
			if status, err := t.statusClients[i].GetStatus(ctx); err == nil {
				samples[i].LeaseCheckCount, samples[i].QuorumCheckCount = status.GetLeaseCheckCount(), status.GetQuorumCheckCount()
				samples[i].ConfirmedCheckCount = status.GetConfirmedCheckCount()
			}
		})
	}
	samplers.Wait()
	return samples
}

// sampleNodeProcess returns zeros unless the node runs on this machine.
func (t *ClusterTarget) sampleNodeProcess(name string) ServerSample {
	if t.options.GetPID != nil {
		if pid, err := t.options.GetPID(name); err == nil {
			return SampleProcess(pid)
		}
	}
	return ServerSample{}
}

type sdkWriter struct{ *client.Client }

// Write sends a single write through its own method, as an application would.
func (w sdkWriter) Write(ctx context.Context, writes []*pb.Write) ([]*pb.WriteResult, error) {
	if len(writes) > 1 {
		response, err := w.BatchWrite(ctx, &pb.BatchWriteRequest{Writes: writes})
		return response.GetResults(), err
	}
	var result *pb.WriteResult
	var err error
	switch operation := writes[0].GetOperation().(type) {
	case *pb.Write_Grant:
		result, err = w.Grant(ctx, operation.Grant)
	case *pb.Write_Delegate:
		result, err = w.Delegate(ctx, operation.Delegate)
	case *pb.Write_Revoke:
		result, err = w.Revoke(ctx, operation.Revoke)
	case *pb.Write_AddMember:
		result, err = w.AddMember(ctx, operation.AddMember)
	case *pb.Write_RemoveMember:
		result, err = w.RemoveMember(ctx, operation.RemoveMember)
	case *pb.Write_CreateGroup:
		result, err = w.CreateGroup(ctx, operation.CreateGroup)
	case *pb.Write_PutCondition:
		result, err = w.PutCondition(ctx, operation.PutCondition)
	case *pb.Write_PutDenyRule:
		result, err = w.PutDenyRule(ctx, operation.PutDenyRule)
	case *pb.Write_RevokeSubject:
		result, err = w.RevokeSubject(ctx, operation.RevokeSubject)
	default:
		err = apierror.NewInvalid("writes[0]", "%T is not part of any workload", operation)
	}
	return []*pb.WriteResult{result}, err
}
