package devcluster

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"polaris.example/grantd/internal/config"
)

// Entries of the cluster directory, beside those of package deployment.
const (
	settingsFileName = "dev.json"
	runDirectory     = "run"
	logDirectory     = "logs"
	faultDirectory   = "faults"
	agentDirectory   = "agents"
	backupDirectory  = "backups"

	controlSocketName = "control.sock"
	lockPath          = runDirectory + "/supervisor.lock"
	launchLockPath    = runDirectory + "/launch.lock"
	portsPath         = runDirectory + "/ports.json"
	executablePath    = runDirectory + "/grantd"
	supervisorLogPath = logDirectory + "/supervisor.log"
)

const (
	// MaxCheckReplicas bounds the proxies, of which each ordered pair of nodes has one.
	MaxCheckReplicas = 32
	maxRoundTrip     = 10 * time.Second
)

// DefaultRoundTrips are the round trips a-b, b-c and a-c of three US cloud regions.
var DefaultRoundTrips = [3]time.Duration{30 * time.Millisecond, 42 * time.Millisecond, 75 * time.Millisecond}

// Sites lists the site names.
var Sites = []string{"a", "b", "c"}

// Voters lists the names of the voters that every cluster has. The first letter of each is its site.
var Voters = []string{"a1", "a2", "b1", "b2", "c1"}

const sixthVoter = "c2"

// Options configures Up. The fields with a JSON name are saved in the directory.
type Options struct {
	Directory string `json:"-"`
	// Executable is the grantd binary. The default is the running one.
	Executable string `json:"-"`
	// Detach lets the cluster outlive the calling process.
	Detach bool `json:"-"`

	// VoterCount is 5 or 6. Zero selects 5.
	VoterCount int `json:"voter_count,omitempty"`

	// ZoneRoundTrip is added between two nodes of one site, because each node has a zone of its own. Clients do not get it.
	ZoneRoundTrip time.Duration `json:"zone_round_trip_nanos,omitempty"`
	// HasDirectSiteLinks connects the nodes of a site without a proxy, which adds two
	// hops to each confirmation. It excludes a ZoneRoundTrip, and partitions.
	HasDirectSiteLinks bool `json:"direct_site_links,omitempty"`
	// RoundTrips holds the round trips a-b, b-c and a-c. Zero adds no delay.
	RoundTrips    [3]time.Duration `json:"round_trip_nanos"`
	MayFreeze     bool             `json:"may_freeze"`
	DisableLeases bool             `json:"disable_leases"`
	// ConfirmerCount is the nodes' confirmer_count.
	ConfirmerCount int `json:"confirmer_count,omitempty"`
	// IndependentCallers is the nodes' independent_callers.
	IndependentCallers bool `json:"independent_callers,omitempty"`
	// OmitOutageDeclaration leaves max_unconfirmed_outage unset, as init does. Three simultaneous reboots then need an operator.
	// Six voters never get the declaration.
	OmitOutageDeclaration bool `json:"omit_outage_declaration,omitempty"`
	// VMClockFile is the nodes' vmclock_file, if it is set.
	VMClockFile string `json:"vmclock_file,omitempty"`
	// CheckReplicas is the number of non-voting nodes r1, r2, ..., which take the sites in turn.
	CheckReplicas int `json:"check_replicas"`
	// CoresPerReplica, if positive, pins the nodes to consecutive ranges of that many CPUs from FirstCore.
	CoresPerReplica int `json:"cores_per_replica"`
	FirstCore       int `json:"first_core"`
}

// LoadOptions returns the saved options of the last Up in directory. The error
// wraps fs.ErrNotExist if there was none.
func LoadOptions(directory string) (Options, error) {
	var options Options
	err := config.ReadJSON(filepath.Join(directory, settingsFileName), &options)
	return options, err
}

// getSaved returns the options without the fields that are not saved.
func (o Options) getSaved() Options {
	o.Directory, o.Executable, o.Detach = "", "", false
	if o.VoterCount == len(Voters) {
		o.VoterCount = 0
	}
	return o
}

// Validate names the first option that is out of range or not supported.
func (o Options) Validate() error {
	if err := config.ValidateVoterCount(cmp.Or(o.VoterCount, len(Voters))); err != nil {
		return fmt.Errorf("--voters: %w", err)
	}
	for _, roundTrip := range append(o.RoundTrips[:], o.ZoneRoundTrip) {
		if roundTrip < 0 || roundTrip > maxRoundTrip {
			return fmt.Errorf("a round trip is %s, expected 0s to %s", roundTrip, maxRoundTrip)
		}
	}
	if o.CheckReplicas < 0 || o.CheckReplicas > MaxCheckReplicas {
		return fmt.Errorf("the number of check replicas is %d, expected 0 to %d", o.CheckReplicas, MaxCheckReplicas)
	}
	if o.CoresPerReplica < 0 || o.FirstCore < 0 {
		return fmt.Errorf("cores per replica is %d and the first core is %d, expected neither to be negative", o.CoresPerReplica, o.FirstCore)
	}
	return config.ValidateConfirmerCount(o.ConfirmerCount)
}

// ListVoters returns the names of the voters.
func (o Options) ListVoters() []string {
	if o.VoterCount > len(Voters) {
		return append(slices.Clone(Voters), sixthVoter)
	}
	return slices.Clone(Voters)
}

// ListNodes returns the names and sites of the voters, and then of the check replicas.
func (o Options) ListNodes() (nodes []Node) {
	for _, name := range o.ListVoters() {
		nodes = append(nodes, Node{Name: name, Site: name[:1]})
	}
	for index := range o.CheckReplicas {
		nodes = append(nodes, Node{Name: "r" + strconv.Itoa(index+1), Site: Sites[index%len(Sites)]})
	}
	return nodes
}

func (o Options) getHostClock() string {
	if o.MayFreeze {
		return config.HostClockMayFreeze
	}
	return config.HostClockContinuous
}

// GetRoundTrip returns the added round trip between two sites.
func (o Options) GetRoundTrip(firstSite, secondSite string) time.Duration {
	index := slices.Index([]string{"ab", "bc", "ac"}, min(firstSite, secondSite)+max(firstSite, secondSite))
	if index < 0 {
		return 0
	}
	return o.RoundTrips[index]
}

// ListLogs returns the paths of the logs of the cluster in directory, if there are any.
func ListLogs(directory string) []string {
	entries, _ := os.ReadDir(filepath.Join(directory, logDirectory))
	paths := make([]string, len(entries))
	for index, entry := range entries {
		paths[index] = filepath.Join(directory, logDirectory, entry.Name())
	}
	return paths
}

func getLogPath(node, role string) string {
	return filepath.Join(logDirectory, node+"."+role+".log")
}
