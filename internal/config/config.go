// Package config defines the two JSON files of a deployment: the configuration
// of one node, which `serve` and `witness` share, and the cluster description
// that clients connect by.
//
// Both are strict, because a misspelled safety setting must not fall back to a
// default. A relative path in either is relative to the file, so a directory can
// be copied to another machine as it is.
package config

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/clock"
)

// Values of Config.HostClock.
const (
	// HostClockContinuous promises that the host clock or the witness counter keeps running.
	HostClockContinuous = "continuous"
	// HostClockMayFreeze admits that both can stop at once, as in a paused virtual machine.
	HostClockMayFreeze = "may-freeze"
)

// Values of Config.WitnessSource.
const (
	WitnessSourceKernel    = clock.SourceKernel
	WitnessSourceSimulated = clock.SourceSimulated
)

// DefaultMaxClockUncertainty applies when the file has no max_clock_uncertainty.
const DefaultMaxClockUncertainty = clock.DefaultMaxUncertainty

// Config is the configuration of one node.
type Config struct {
	ClusterID string `json:"cluster_id"`
	// Node is the name of this node's element of Nodes.
	Node string `json:"node"`
	// HostClock has no default: only the operator knows whether the host can freeze.
	HostClock           string   `json:"host_clock"`
	MaxClockUncertainty Duration `json:"max_clock_uncertainty"`
	// IndependentCallers declares that no caller's clock stops together with this machine's. Under may-freeze, checks with a caller's
	// clock then need no quorum round, given a VMClock device or saved_mark_beyond_restore. It is off because a false
	// declaration gives stale answers; see journal/bugs/caller-freezes-with-replica.md.
	IndependentCallers bool `json:"independent_callers,omitempty"`
	// Zone is this machine's failure domain within its site. Only the node itself states it, so no two nodes can disagree about it.
	// A node without one neither confirms checks nor has its own confirmed.
	Zone string `json:"zone,omitempty"`
	// ConfirmerCount declares that ConfirmerCount+1 replicas of different zones of this site are never faulty at the same time.
	// Under may-freeze, a check then needs one round trip within the site instead of a quorum round. It is 0 by default
	// because a false declaration gives stale answers; see journal/decisions/confirmation.md.
	ConfirmerCount int `json:"confirmer_count,omitempty"`
	// DisableLeases makes every check take a quorum round.
	DisableLeases bool `json:"disable_leases"`

	DataDirectory  string `json:"data_directory"`
	WitnessSocket  string `json:"witness_socket"`
	WitnessSource  string `json:"witness_source"`
	WitnessKeyFile string `json:"witness_key_file"`
	PeerKeyFile    string `json:"peer_key_file"`
	CAFile         string `json:"ca_file"`
	ServerCertFile string `json:"server_cert_file"`
	ServerKeyFile  string `json:"server_key_file"`

	PeerListen string `json:"peer_listen"`
	GRPCListen string `json:"grpc_listen"`
	HTTPListen string `json:"http_listen"`
	// PeerAddressOverrides maps a node name to the address that this node dials
	// instead of that node's peer address.
	PeerAddressOverrides map[string]string `json:"peer_address_overrides,omitempty"`

	// DecisionLogFile, if set, receives one JSON line for each check that this replica
	// answers, which shows who used a grant. It is off by default because 8,000
	// checks/s write about 2 MB/s that someone must rotate. Turn it on where every
	// access must be on record. journal/decisions/audit.md has its cost.
	DecisionLogFile string `json:"decision_log_file,omitempty"`

	// The replica refuses new grants while less than ReservedDiskMiB or ReservedMemoryMiB is available. 0 selects a default by capacity.
	ReservedDiskMiB   uint32 `json:"reserved_disk_mib,omitempty"`
	ReservedMemoryMiB uint32 `json:"reserved_memory_mib,omitempty"`
	// AuditArchiveMaxMiB is the disk budget of a voter's audit archive. The default is half of the data directory's file system.
	AuditArchiveMaxMiB uint32 `json:"audit_archive_max_mib,omitempty"`
	// LogArchiveDirectory, if set, receives a voter's log archive instead of the data directory. Voters can share it.
	LogArchiveDirectory string `json:"log_archive_directory,omitempty"`
	// LogArchiveMaxMiB is the disk budget of a voter's log archive. The default is a twentieth of its file system.
	LogArchiveMaxMiB uint32 `json:"log_archive_max_mib,omitempty"`

	// VMClockFile, if set, is a VMClock device without which neither process starts. By default
	// they use /dev/vmclock0 if it is usable. journal/decisions/memory-images.md has the reasoning.
	VMClockFile string `json:"vmclock_file,omitempty"`
	// VMClockMarkerSignalsSnapshots declares that the hypervisor changes the device's disruption marker whenever it loads a
	// snapshot, so that a device without a generation counter detects memory images too. Turn it on under QEMU. It is off because
	// the specification does not promise that, and each live migration then costs a rejoin. See journal/decisions/vmclock-marker.md.
	VMClockMarkerSignalsSnapshots bool `json:"vmclock_marker_signals_snapshots,omitempty"`

	// SavedMarkFile keeps the disk mark across a reboot. Load sets it to a file beside WitnessSocket if it is empty.
	SavedMarkFile string `json:"saved_mark_file,omitempty"`
	// SavedMarkBeyondRestore declares that SavedMarkFile is never restored. A rebooted node then
	// resumes at once, so three nodes suffice after a power loss. It is off by default because only
	// the operator knows that, and because it adds a sync to each append. Turn it on where the file
	// is on a local device that no snapshot covers. journal/decisions/restored-disks.md has its cost.
	SavedMarkBeyondRestore bool `json:"saved_mark_beyond_restore,omitempty"`
	// MaxUnconfirmedOutage, if set, declares that no snapshot this young is ever restored, so that a cold start after a shorter outage
	// needs no operator. It is unset by default because such a restore would silently lose writes; see journal/bugs/recent-snapshots.md.
	// It is also the longest silence after which a peer is still trusted, for which nil selects the default.
	MaxUnconfirmedOutage *Duration `json:"max_unconfirmed_outage,omitempty"`

	// OIDC, if set, lets callers authenticate with a bearer token.
	OIDC *OIDC `json:"oidc,omitempty"`
	// ServiceAccountIssuers are the Kubernetes clusters whose service account tokens are accepted.
	ServiceAccountIssuers []ServiceAccountIssuer `json:"service_account_issuers,omitempty"`
	// TokenIssuers are further OpenID Connect issuers whose tokens are accepted.
	TokenIssuers []TokenIssuer `json:"token_issuers,omitempty"`
	// Webhook, if set, tells approvers of access requests while this node is the leader.
	Webhook *Webhook `json:"webhook,omitempty"`
	// SCIM, if set, lets an identity provider keep users and groups current through this node.
	SCIM *SCIM `json:"scim,omitempty"`

	// DevConsole comes from flags that only `grantd dev up` passes. No file can set it.
	DevConsole DevConsole `json:"-"`

	// EncodedSettings is set by Load, for GetStatusResponse.Settings.
	EncodedSettings string `json:"-"`

	// Admins and Nodes seed the replicated state at the cluster's first boot.
	// After it, the API changes them.
	Admins []string `json:"admins"`
	Nodes  []Node   `json:"nodes"`
	// NodesAsOf is the cluster's time floor when "node sync" wrote Nodes. In cluster format 4, they override those of an older disk.
	NodesAsOf time.Time `json:"nodes_as_of,omitzero"`
	// TrustRecord is written by the node commands from cluster format 5. It overrides Nodes, and an older record on the disk.
	TrustRecord *SavedTrustRecord `json:"trust_record,omitempty"`
}

// Node describes one machine of the cluster.
type Node struct {
	Name string `json:"name"`
	Site string `json:"site"`
	// Voter is false for a check replica.
	Voter       bool   `json:"voter"`
	PeerAddress string `json:"peer_address"`
	GRPCAddress string `json:"grpc_address"`
	HTTPURL     string `json:"http_url"`
	// PeerKey and WitnessKey are Ed25519 public keys, base64 in JSON.
	PeerKey    []byte `json:"peer_key"`
	WitnessKey []byte `json:"witness_key"`
}

// Load reads and validates a node's configuration and resolves its relative paths.
func Load(path string) (*Config, error) {
	config := &Config{MaxClockUncertainty: Duration(DefaultMaxClockUncertainty)}
	if err := ReadJSON(path, config); err != nil {
		return nil, err
	}
	if err := config.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var err error
	if config.EncodedSettings, err = config.encodeSettings(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, field := range config.listPathFields() {
		resolvePath(filepath.Dir(path), field.value)
	}
	resolvePath(filepath.Dir(path), &config.DecisionLogFile)
	resolvePath(filepath.Dir(path), &config.LogArchiveDirectory)
	resolvePath(filepath.Dir(path), &config.VMClockFile)
	if err := config.resolveSavedMarkFile(filepath.Dir(path)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if settings := config.OIDC; settings != nil {
		node, _ := config.FindNode(config.Node)
		settings.SetDefaults()
		settings.ConsoleURL = cmp.Or(settings.ConsoleURL, node.HTTPURL)
		resolvePath(filepath.Dir(path), &settings.CAFile)
		resolvePath(filepath.Dir(path), &settings.ConsoleClientSecretFile)
	}
	for index := range config.ServiceAccountIssuers {
		config.ServiceAccountIssuers[index].resolveFields(filepath.Dir(path))
	}
	for index := range config.TokenIssuers {
		config.TokenIssuers[index].resolveFields(filepath.Dir(path))
	}
	config.resolveWorkflowSettings(filepath.Dir(path))
	return config, nil
}

// UpdateFile rewrites the configuration at path after update has changed it. It
// neither validates it nor resolves its relative paths.
func UpdateFile(path string, update func(*Config) error) error {
	config := &Config{MaxClockUncertainty: Duration(DefaultMaxClockUncertainty)}
	if err := ReadJSON(path, config); err != nil {
		return err
	}
	if err := update(config); err != nil {
		return err
	}
	return WriteJSON(path, config)
}

// GetLogArchiveDirectory returns the directory with the files of this node's log archive.
func (c *Config) GetLogArchiveDirectory() string {
	if c.LogArchiveDirectory == "" {
		return filepath.Join(c.DataDirectory, "log.archive")
	}
	return filepath.Join(c.LogArchiveDirectory, c.Node)
}

// FindNode returns the element of Nodes that has the given name.
func (c *Config) FindNode(name string) (Node, bool) {
	index := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		return Node{}, false
	}
	return c.Nodes[index], true
}

// GetNodes returns Nodes in the form of the API.
func (c *Config) GetNodes() []*pb.Node {
	nodes := make([]*pb.Node, len(c.Nodes))
	for index, node := range c.Nodes {
		nodes[index] = node.ToProto()
	}
	return nodes
}

// NewNode converts a node of the API. During a rotation it takes the newer key.
func NewNode(node *pb.Node) Node {
	return Node{
		Name: node.Name, Site: node.Site, Voter: node.Voter,
		PeerAddress: node.PeerAddress, GRPCAddress: node.GrpcAddress, HTTPURL: node.HttpUrl,
		PeerKey: node.PeerKeys[len(node.PeerKeys)-1], WitnessKey: node.WitnessKeys[len(node.WitnessKeys)-1],
	}
}

// ToProto returns the node in the form of the API.
func (n Node) ToProto() *pb.Node {
	return &pb.Node{
		Name: n.Name, Site: n.Site, Voter: n.Voter,
		PeerAddress: n.PeerAddress, GrpcAddress: n.GRPCAddress, HttpUrl: n.HTTPURL,
		PeerKeys: [][]byte{n.PeerKey}, WitnessKeys: [][]byte{n.WitnessKey},
	}
}

type pathField struct {
	name  string
	value *string
}

func (c *Config) listPathFields() []pathField {
	return []pathField{
		{"data_directory", &c.DataDirectory},
		{"witness_socket", &c.WitnessSocket},
		{"witness_key_file", &c.WitnessKeyFile},
		{"peer_key_file", &c.PeerKeyFile},
		{"ca_file", &c.CAFile},
		{"server_cert_file", &c.ServerCertFile},
		{"server_key_file", &c.ServerKeyFile},
	}
}

// Duration is a time.Duration that JSON holds as a string such as "500ms".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	value, err := time.ParseDuration(string(text))
	*d = Duration(value)
	return err
}

func (d Duration) String() string { return time.Duration(d).String() }
