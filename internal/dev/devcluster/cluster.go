// Package devcluster runs a real cluster on one machine without privileges, and injects faults into it.
//
// The nodes are the production `serve` and `witness` commands on a directory
// written by package deployment. One supervisor process is their parent. It
// holds the delay proxies, and serves a control socket through which any other
// process injects faults. Three rules keep processes from leaking:
//
//   - The kernel kills the nodes when the supervisor dies.
//   - The supervisor exits when the process that called Up does, unless it is detached.
//   - The supervisor exits when the cluster directory is deleted.
//
// The supervisor and the nodes run in the cluster directory and name sockets by
// relative paths, so the limit of 108 bytes on a socket path does not apply to it.
package devcluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/deployment"
)

const (
	pollInterval  = 25 * time.Millisecond
	statusTimeout = time.Second
)

// The types of cluster.json.
type (
	// Description is the content of cluster.json.
	Description = config.Description
	// Node holds the addresses of one node.
	Node = config.NodeEndpoints
	// Credentials names a client certificate and its key.
	Credentials = config.Credentials
)

// Cluster is a handle to a dev cluster, which need not be running. It is safe for concurrent use.
type Cluster struct {
	Description
	// Directory is absolute.
	Directory string
	// Voters lists the nodes that were created as voters.
	Voters []string

	httpClient *http.Client
}

// Open returns a handle to the cluster that Up created in directory.
func Open(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	options, err := LoadOptions(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no dev cluster; start one with `grantd dev up`", directory)
	}
	description, err := config.LoadDescription(deployment.Deployment(directory).GetDescriptionPath())
	if err != nil {
		return nil, err
	}
	tlsConfig, err := client.NewTLSConfig(description.CAFile, description.Admin.CertFile, description.Admin.KeyFile)
	if err != nil {
		return nil, err
	}
	httpClient := &http.Client{Timeout: statusTimeout, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	return &Cluster{Description: *description, Directory: directory, Voters: options.ListVoters(), httpClient: httpClient}, nil
}

// FindNode returns the node that has the given name.
func (c *Cluster) FindNode(name string) (Node, error) {
	index := slices.Index(c.ListNodeNames(), name)
	if index < 0 {
		return Node{}, newUnknownNodeError(name, c.ListNodeNames())
	}
	return c.Nodes[index], nil
}

// ListNodeNames returns the voters, then the check replicas.
func (c *Cluster) ListNodeNames() []string {
	names := make([]string, len(c.Nodes))
	for index, node := range c.Nodes {
		names[index] = node.Name
	}
	return names
}

// IssueCredentials issues a new client certificate for subject.
func (c *Cluster) IssueCredentials(subject string, groups ...string) (Credentials, error) {
	files := deployment.Deployment(c.Directory)
	return files.IssueCredentials(
		subject,
		deployment.DefaultCertificateLifetime,
		filepath.Join(files.GetClientsDirectory(), rand.Text()),
		groups...)
}

// GetClientConfig returns the SDK configuration of a client at site, which reaches the other sites through the delay.
func (c *Cluster) GetClientConfig(site string, credentials Credentials) client.Config {
	clientConfig := client.Config{
		Site:             site,
		CAFile:           c.CAFile,
		CertFile:         credentials.CertFile,
		KeyFile:          credentials.KeyFile,
		DisableDiscovery: true,
	}
	for _, node := range c.Nodes {
		clientConfig.Endpoints = append(clientConfig.Endpoints, client.Endpoint{Address: node.GetGRPCAddress(site), Site: node.Site})
	}
	return clientConfig
}

// NewClient returns an SDK client with the configuration of GetClientConfig.
func (c *Cluster) NewClient(site string, credentials Credentials) (*client.Client, error) {
	return client.New(c.GetClientConfig(site, credentials))
}

// NewNodeClient returns an SDK client that talks to one node only, without delay.
func (c *Cluster) NewNodeClient(name string, credentials Credentials) (*client.Client, error) {
	node, err := c.FindNode(name)
	if err != nil {
		return nil, err
	}
	clientConfig := c.GetClientConfig(node.Site, credentials)
	clientConfig.Endpoints = []client.Endpoint{{Address: node.GRPCAddress, Site: node.Site}}
	return client.New(clientConfig)
}

// GetStatus asks one node for its status, once.
func (c *Cluster) GetStatus(ctx context.Context, name string) (*pb.GetStatusResponse, error) {
	node, err := c.FindNode(name)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.HTTPURL+"/v1/status", nil)
	if err != nil {
		return nil, err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s: %s", request.URL, response.Status, body)
	}
	status := &pb.GetStatusResponse{}
	return status, protojson.Unmarshal(body, status)
}

// WaitUntilReady waits until each of the nodes, or each node if none is named,
// can decide checks. It fails at once if the replica of one is not running.
func (c *Cluster) WaitUntilReady(ctx context.Context, names ...string) error {
	if len(names) == 0 {
		names = c.ListNodeNames()
	}
	return c.waitForNodes(ctx, names, func(string, string) error { return nil })
}

// waitForNodes calls handleUnverifiedDisks each time that a node reports unverified disks.
func (c *Cluster) waitForNodes(ctx context.Context, names []string, handleUnverifiedDisks func(name, recoverySubject string) error) error {
	for _, name := range names {
		err := pollUntilDone(ctx, func() (bool, error) {
			// A node can be waiting for another one that has exited.
			for _, other := range names {
				if _, err := c.GetReplicaPID(other); err != nil {
					return true, err
				}
			}
			status, err := c.GetStatus(ctx, name)
			if err != nil {
				return false, fmt.Errorf("node %s is not ready: %w", name, err)
			}
			if status.GetDisksUnverified() {
				blocked := fmt.Errorf("node %s waits for %s. %s", name, status.GetWaitingFor(), status.GetOperatorAction())
				return false, errors.Join(blocked, handleUnverifiedDisks(name, status.GetRecoverySubject()))
			}
			if !status.GetReady() {
				return false, fmt.Errorf(
					"node %s is not ready: phase %q, reason %s: %s",
					name,
					status.GetPhase(),
					status.GetError().GetReason(),
					status.GetError().GetMessage(),
				)
			}
			return true, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// GetLeader waits until a majority of the voters, the leader among them, name the same leader.
func (c *Cluster) GetLeader(ctx context.Context) (string, error) {
	var leader string
	err := pollUntilDone(ctx, func() (bool, error) {
		followersByLeader := map[string][]string{}
		for _, name := range c.Voters {
			status, err := c.GetStatus(ctx, name)
			if err != nil {
				continue
			}
			candidate := status.GetLeader()
			followers := append(slices.Clip(followersByLeader[candidate]), name)
			followersByLeader[candidate] = followers
			if len(followers) > len(c.Voters)/2 && slices.Contains(followers, candidate) {
				leader = candidate
				return true, nil
			}
		}
		return false, fmt.Errorf("no leader has a majority; followers by leader: %v", followersByLeader)
	})
	return leader, err
}

// pollUntilDone calls poll until it is done and returns its error. If ctx ends
// first, the error also holds the last one from before that.
func pollUntilDone(ctx context.Context, poll func() (isDone bool, err error)) error {
	var lastError error
	for {
		isDone, err := poll()
		if isDone {
			return err
		}
		if ctx.Err() == nil {
			lastError = err
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return errors.Join(lastError, err)
		}
	}
}

func newUnknownNodeError(name string, names []string) error {
	return fmt.Errorf("unknown node %q, expected one of %s", name, strings.Join(names, ", "))
}
