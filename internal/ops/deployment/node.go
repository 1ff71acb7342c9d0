package deployment

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/pebblekv"
)

const (
	configFileName     = "config.json"
	dataDirectoryName  = "data"
	peerKeyFileName    = "peer.key"
	witnessKeyFileName = "witness.key"
	serverCertFileName = "server.crt"
	serverKeyFileName  = "server.key"

	// DefaultPort is the gRPC port. HTTPS and the peer transport take the next two.
	DefaultPort = 7400
)

// hostNamePattern accepts an absolute name, which ends with a dot. It refuses a numeric last label, which resolvers read as an IP address.
var hostNamePattern = regexp.MustCompile(`^([\w-]+\.)*\d*[A-Za-z_-][\w-]*\.?$`)

// isValidHost reports whether host can identify one machine to others.
func isValidHost(host string) bool {
	if address := net.ParseIP(host); address != nil {
		return !address.IsUnspecified() && !address.IsMulticast()
	}
	return hostNamePattern.MatchString(host)
}

// NodeSpec locates one machine.
type NodeSpec struct {
	Name, Site string
	// Zone is the node's zone, and may be empty.
	Zone string
	// HostClock, unless empty, replaces the host_clock of the template.
	HostClock string
	// Host is the DNS name or IP address at which clients and peers reach the node.
	Host                         string
	GRPCPort, HTTPPort, PeerPort int
	// ServerNames, unless nil, replaces the further names of the node's server certificates.
	ServerNames []string
}

// NewNodeSpec parses address as HOST or HOST:PORT, where PORT is the first of three consecutive ports.
func NewNodeSpec(name, site, address string) (NodeSpec, error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		host, portText = strings.Trim(address, "[]"), strconv.Itoa(DefaultPort)
	}
	if !isValidHost(host) {
		return NodeSpec{}, fmt.Errorf(
			"node %q: host is %q, expected a DNS name or an IP address that other machines can dial, with an optional port", name, address)
	}
	port, err := strconv.Atoi(portText)
	if err != nil || port < 1 || port+2 > math.MaxUint16 {
		return NodeSpec{}, fmt.Errorf("node %q: port is %q, expected 1 to %d", name, portText, math.MaxUint16-2)
	}
	return NodeSpec{Name: name, Site: site, Host: host, GRPCPort: port, HTTPPort: port + 1, PeerPort: port + 2}, nil
}

// GetEndpoints returns the node's element of the cluster description.
func (s NodeSpec) GetEndpoints() config.NodeEndpoints {
	return config.NodeEndpoints{
		Name:        s.Name,
		Site:        s.Site,
		GRPCAddress: s.getAddress(s.GRPCPort),
		HTTPURL:     "https://" + s.getAddress(s.HTTPPort),
	}
}

// GetPeerAddress returns the address that other nodes dial.
func (s NodeSpec) GetPeerAddress() string { return s.getAddress(s.PeerPort) }

// SetAddresses writes the node's addresses into a configuration: into its
// element of Nodes, and as the listen addresses if the configuration is its own.
func (s NodeSpec) SetAddresses(nodeConfig *config.Config) {
	endpoints := s.GetEndpoints()
	for index := range nodeConfig.Nodes {
		if entry := &nodeConfig.Nodes[index]; entry.Name == s.Name {
			entry.GRPCAddress = endpoints.GRPCAddress
			entry.HTTPURL = endpoints.HTTPURL
			entry.PeerAddress = s.GetPeerAddress()
		}
	}
	if nodeConfig.Node == s.Name {
		nodeConfig.GRPCListen = s.getListenAddress(s.GRPCPort)
		nodeConfig.HTTPListen = s.getListenAddress(s.HTTPPort)
		nodeConfig.PeerListen = s.getListenAddress(s.PeerPort)
	}
}

func (s NodeSpec) getAddress(port int) string { return net.JoinHostPort(s.Host, strconv.Itoa(port)) }

// getListenAddress selects all interfaces, because Host may be a NAT address,
// unless Host is a loopback address.
func (s NodeSpec) getListenAddress(port int) string {
	if strings.EqualFold(strings.TrimSuffix(s.Host, "."), "localhost") || net.ParseIP(s.Host).IsLoopback() {
		return s.getAddress(port)
	}
	return ":" + strconv.Itoa(port)
}

// generatedNode is a valid node that has not been written yet.
type generatedNode struct {
	spec                NodeSpec
	config              config.Config
	peerKey, witnessKey ed25519.PrivateKey
}

// generateNodes creates keys and a configuration for each of specs, as new members of the cluster of base.
func generateNodes(base config.Config, specs []NodeSpec, isVoter bool) ([]generatedNode, error) {
	base.DataDirectory, base.WitnessSocket = dataDirectoryName, "witness.sock"
	base.WitnessKeyFile, base.PeerKeyFile = witnessKeyFileName, peerKeyFileName
	base.CAFile = caCertFileName
	base.ServerCertFile = serverCertFileName
	base.ServerKeyFile = serverKeyFileName
	base.PeerAddressOverrides = nil
	base.Nodes = slices.Clone(base.Nodes)

	nodes, defaultHostClock := make([]generatedNode, len(specs)), base.HostClock
	for index, spec := range specs {
		peerPublicKey, peerKey, peerError := ed25519.GenerateKey(nil)
		witnessPublicKey, witnessKey, witnessError := ed25519.GenerateKey(nil)
		if err := errors.Join(peerError, witnessError, config.ValidateZone(spec.Zone)); err != nil {
			return nil, fmt.Errorf("node %q: %w", spec.Name, err)
		}
		base.Node, base.Zone, base.HostClock = spec.Name, spec.Zone, cmp.Or(spec.HostClock, defaultHostClock)
		base.Nodes = append(
			base.Nodes,
			config.Node{Name: spec.Name, Site: spec.Site, Voter: isVoter, PeerKey: peerPublicKey, WitnessKey: witnessPublicKey},
		)
		spec.SetAddresses(&base)
		nodes[index] = generatedNode{spec: spec, config: base, peerKey: peerKey, witnessKey: witnessKey}
	}
	for index := range nodes {
		nodes[index].config.Nodes = base.Nodes
	}
	// The configurations differ only in Node, Zone, HostClock and in listen addresses that follow from Nodes.
	return nodes, base.Validate()
}

// createDirectory creates directory and calls writeFiles. It leaves nothing behind if that fails.
func createDirectory(directory string, writeFiles func() error) error {
	if err := checkAbsent(directory); err != nil {
		return err
	}
	if err := durable.CreateMissingDirectories(directory); err != nil {
		return err
	}
	if err := writeFiles(); err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	return nil
}

// writeNode creates the node's directory with an empty data directory, or nothing.
func (d Deployment) writeNode(directory string, node generatedNode) error {
	trusted, err := pki.LoadAuthorities(d.GetNodeCAPath())
	if err != nil {
		return err
	}
	return createDirectory(directory, func() error {
		return errors.Join(
			os.Mkdir(filepath.Join(directory, dataDirectoryName), 0o700),
			d.writeServerCertificate(directory, node.spec),
			config.ReplaceFile(filepath.Join(directory, caCertFileName), pki.EncodeAuthorities(trusted...), 0o644),
			pki.WriteKey(filepath.Join(directory, peerKeyFileName), node.peerKey),
			pki.WriteKey(filepath.Join(directory, witnessKeyFileName), node.witnessKey),
			config.WriteJSON(filepath.Join(directory, configFileName), node.config),
		)
	})
}

// initializeDisk makes dataDirectory that of a founding voter.
func initializeDisk(dataDirectory string, settings *config.Config) error {
	volume, err := pebblekv.OpenVolume(dataDirectory, pebblekv.Options{Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	return errors.Join(storage.Initialize(volume, storage.Identity{ClusterID: settings.ClusterID, Node: settings.Node}), volume.Close())
}
