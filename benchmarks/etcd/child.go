package main

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"

	"polaris.example/grantd/internal/dev/delayproxy"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/pki"
)

// The subcommands that the benchmark starts.
const (
	memberRole = "member"
	proxyRole  = "proxy"
)

const (
	// quotaBytes is the largest backend that etcd recommends. Its default is 2 GiB.
	quotaBytes = 8 << 30
	// maxTransactionSize admits the batches that load the grants.
	maxTransactionSize = 1000
	// memoryLimitBytes keeps a high GOGC from exceeding the 8 GiB of a machine with 2 cores.
	memoryLimitBytes = 6 << 30
)

// topology is what every process knows about the cluster.
type topology struct {
	settings
	Directory  string
	FirstPort  int
	RoundTrips [3]time.Duration
}

// childSpec is the argument of a child process.
type childSpec struct {
	topology
	Name string
}

func getSite(member string) string { return member[:1] }

func (t *topology) getAddress(member string, offset int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(t.FirstPort+2*slices.Index(devcluster.Voters, member)+offset))
}

func (t *topology) getClientAddress(member string) string { return t.getAddress(member, 0) }
func (t *topology) getPeerAddress(member string) string   { return t.getAddress(member, 1) }

// getPeerURL returns the URL that a member advertises. All members must agree on
// it, yet each needs its own delay to that member. So it names a Unix socket by a
// relative path, and each member's working directory has its own proxy under that name.
func (t *topology) getPeerURL(member string) url.URL {
	return url.URL{Scheme: "unixs", Host: t.getPeerAddress(member)}
}

func (t *topology) getPath(name string) string { return filepath.Join(t.Directory, name) }

// newChildCommand returns a command that exits when its standard input closes, which the death of its parent causes.
func newChildCommand(role string, start func(*childSpec) error) *cobra.Command {
	return &cobra.Command{
		Use: role + " SPEC", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var spec childSpec
			if err := json.Unmarshal([]byte(arguments[0]), &spec); err != nil {
				return err
			}
			if err := start(&spec); err != nil {
				return err
			}
			_, err := io.Copy(io.Discard, command.InOrStdin())
			return err
		},
	}
}

// runProxies starts a delay proxy for each ordered pair of members, also within a site, as the dev cluster does.
func runProxies(spec *childSpec) error {
	network := devcluster.Options{RoundTrips: spec.RoundTrips}
	for _, source := range devcluster.Voters {
		for _, target := range devcluster.Voters {
			listener, err := net.Listen("unix", filepath.Join(spec.getPath(source), spec.getPeerURL(target).Host))
			if err != nil {
				return err
			}
			delayproxy.Serve(listener, spec.getPeerAddress(target), network.GetRoundTrip(getSite(source), getSite(target)))
		}
	}
	return nil
}

func runMember(spec *childSpec) error {
	debug.SetGCPercent(spec.GCPercent)
	debug.SetMemoryLimit(memoryLimitBytes)
	chdirError := os.Chdir(spec.getPath(spec.Name))
	_, err := embed.StartEtcd(newMemberConfig(spec))
	return errors.Join(chdirError, err)
}

func newMemberConfig(spec *childSpec) *embed.Config {
	config := embed.NewConfig()
	config.Name, config.Dir, config.LogLevel = spec.Name, filepath.Join(spec.getPath(spec.Name), "data"), "error"
	config.ListenClientUrls = []url.URL{{Scheme: "https", Host: spec.getClientAddress(spec.Name)}}
	config.AdvertiseClientUrls = config.ListenClientUrls
	// With a separate HTTP listener, grpc-go serves the client port itself instead of through net/http, which is slower.
	config.ListenClientHttpUrls = []url.URL{{Scheme: "https", Host: "127.0.0.1:0"}}
	config.EnableGRPCGateway = false
	config.ListenPeerUrls = []url.URL{{Scheme: "https", Host: spec.getPeerAddress(spec.Name)}}
	config.AdvertisePeerUrls = []url.URL{spec.getPeerURL(spec.Name)}
	var members []string
	for _, member := range devcluster.Voters {
		peerURL := spec.getPeerURL(member)
		members = append(members, member+"="+peerURL.String())
	}
	config.InitialCluster = strings.Join(members, ",")
	config.ClientTLSInfo = transport.TLSInfo{
		CertFile: spec.getPath(serverCertFile), KeyFile: spec.getPath(serverKeyFile),
		ClientCertFile: spec.getPath(clientCertFile), ClientKeyFile: spec.getPath(clientKeyFile),
		TrustedCAFile: spec.getPath(caFile), ClientCertAuth: true, ServerName: pki.ServerName,
	}
	config.PeerTLSInfo = config.ClientTLSInfo

	config.TickMs, config.ElectionMs = uint(spec.HeartbeatInterval.Milliseconds()), uint(spec.ElectionTimeout.Milliseconds())
	config.QuotaBackendBytes, config.MaxTxnOps, config.BackendBatchInterval = quotaBytes, maxTransactionSize, spec.BackendBatchInterval
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModePeriodic, "5m"
	// Most reads exceed the default thresholds here, and formatting a warning for each would cost CPU time.
	config.WarningApplyDuration, config.WarningUnaryRequestDuration = time.Minute, time.Minute
	config.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.NumStreamWorkers(uint32(spec.StreamWorkerCount))}
	return config
}
