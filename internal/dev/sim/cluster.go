// Package sim runs a cluster of production replica.Nodes, with real Raft, on
// one thread. The network, the disks, the clocks and the clients are simulated
// from a seed, and true time is the oracle.
//
// A run has a fault phase, verified for safety by package history and by
// invariants that need true time, and a healed phase, verified for liveness:
// every node must serve again, and then any three must, so that refusing
// everything fails. Some runs confine their faults to two voters and repair
// nothing before they require the other three to serve.
//
// Raft draws its election jitter from crypto/rand, so a run replays exactly
// only under testing/cryptotest.SetGlobalRandom.
package sim

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

const (
	clusterID    = "simulated"
	adminSubject = "user:admin"
	// startTime is true time at the start of every run: 2030-01-01 UTC.
	startTime = model.Time(1_893_456_000 * time.Second)
)

var nodeNames = []string{"a1", "a2", "b1", "b2", "c1", "a3", "c2", "a4", "a5", "b3", "b4", "b5", "b6", "c3", "c4", "c5", "c6"}

// Options selects the cluster of a run.
type Options struct {
	Seed              uint64
	MayFreeze         bool
	DisableLeases     bool
	CheckReplicaCount int
	// VoterCount is at most 6. 0 selects model.DefaultVoterCount.
	VoterCount int
	// StartsWithFiveVoters makes the sixth voter a check replica until its promotion.
	StartsWithFiveVoters bool
	// ConfirmerCount is confirmer_count. Each node has a zone of its own, unless ZoneByNode has one for it.
	ConfirmerCount int
	ZoneByNode     map[string]string
	// RoundTrips is 30, 42 and 75 ms if it is not set.
	RoundTrips RoundTrips
	// CallersMayFreeze omits the declaration independent_callers.
	CallersMayFreeze bool
	// RetainLog keeps the production log size. Otherwise the log is tiny, so that transfers are frequent.
	RetainLog bool
	// MaxPinnedTailCount lets a lagging replica pin that multiple of a tiny log, which otherwise cannot grow.
	MaxPinnedTailCount uint64
	// MarkBeyondRestore and MaxFloorAge are saved_mark_beyond_restore and max_unconfirmed_outage.
	MarkBeyondRestore bool
	MaxFloorAge       time.Duration
	// MayRestoreSnapshots makes a recent floor verify no disk, as the default configuration does.
	MayRestoreSnapshots bool
	// HasVMClock exempts every voter from the rules for memory images.
	HasVMClock bool
	// VMClockNodes has the nodes that have that device even without HasVMClock.
	VMClockNodes []string
	// MaxFormat, if set, is the newest cluster format that each node announces, as during an upgrade.
	MaxFormat migration.Format
	// FirstSyncLeaseIndex turns sync leases off at each voter that has not applied that index, for a rule whose absence they would mask.
	FirstSyncLeaseIndex uint64
	// Trace receives the replicas' logs and the faults; nil discards them.
	Trace io.Writer
}

// listNodeNames returns the names of the voters, followed by those of the check replicas.
func (o Options) listNodeNames() []string {
	names := slices.Clone(nodeNames)
	if sixth := model.DefaultVoterCount; o.VoterCount > sixth {
		// The sixth voter is c2, so that each site has two.
		names[sixth], names[sixth+1] = names[sixth+1], names[sixth]
	}
	return names[:o.VoterCount+o.CheckReplicaCount]
}

// Counts says how often each fault, recovery path and answer occurred.
type Counts map[string]int

// cluster is one simulation.
type cluster struct {
	scheduler
	options Options
	random  *rand.Rand

	sentProposals sentProposals

	nodes []*pb.Node
	// machines[i] runs nodes[i]. staleMachines were replaced, but still run.
	machines, staleMachines []*machine
	network                 network
	clients                 clients
	agents                  []*agent
	activeFaultCount        int
	repairsCancelled        bool
	// hasRestoredMajority is true while three disks are restored, which the operator knows.
	hasRestoredMajority bool

	history *history.History
	// appliedHashes is the history that the first replica to apply each index saw.
	appliedHashes map[uint64][32]byte
	// admissionIndexes holds the index of the first membership that was seen to contain each Raft ID.
	admissionIndexes map[uint64]uint64
	// usedRaftIDs holds every Raft ID that a disk mark has named.
	usedRaftIDs map[uint64]bool
	// lagByReply holds the baselineLag of the sender of each lease reply, unless that was 0.
	lagByReply map[*wire.LeaseReply]time.Duration
	failures   []error
	counts     Counts
}

// newCluster returns a cluster of freshly initialized machines that are booting.
func newCluster(options Options) *cluster {
	options.VoterCount = cmp.Or(options.VoterCount, model.DefaultVoterCount)
	options.RoundTrips = cmp.Or(options.RoundTrips, polarisRoundTrips)
	c := &cluster{
		options:          options,
		random:           rand.New(rand.NewPCG(options.Seed, 0)),
		history:          history.New(history.Options{}),
		appliedHashes:    map[uint64][32]byte{},
		admissionIndexes: map[uint64]uint64{},
		usedRaftIDs:      map[uint64]bool{},
		lagByReply:       map[*wire.LeaseReply]time.Duration{},
		counts:           Counts{},
	}
	c.network, c.clients = newNetwork(c), newClients(c)
	for index, name := range options.listNodeNames() {
		c.nodes = append(c.nodes, &pb.Node{
			Name: name, Site: name[:1], Voter: index < options.VoterCount,
			WitnessKeys: [][]byte{binary.BigEndian.AppendUint64(make([]byte, 24), uint64(index))},
		})
	}
	if options.StartsWithFiveVoters {
		c.nodes[model.DefaultVoterCount].Voter = false
	}
	for _, node := range c.nodes {
		c.machines = append(c.machines, newMachine(c, node))
	}
	for _, m := range c.machines {
		m.initializeDisk()
		m.bootMachine()
	}
	c.confirmFirstBoot()
	return c
}

func (c *cluster) getTrueTime() model.Time { return startTime.Add(c.now) }

// drawDuration returns a uniform duration in [low, high).
func (c *cluster) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(c.random.Int64N(int64(high-low)))
}

func (c *cluster) drawChance(probability float64) bool { return c.random.Float64() < probability }

func drawElement[T any](c *cluster, elements []T) T { return elements[c.random.IntN(len(elements))] }

// recordEvent counts an occurrence of name and traces it.
func (c *cluster) recordEvent(name string, details ...any) {
	c.counts[name]++
	if c.options.Trace != nil {
		fmt.Fprintln(c.options.Trace, append([]any{c.getTrueTime().ToTime().UTC().Format("15:04:05.000"), name}, details...)...)
	}
}

// maxFailureCount keeps the report of a broken run readable.
const maxFailureCount = 5

func (c *cluster) recordFailure(format string, arguments ...any) {
	if len(c.failures) < maxFailureCount {
		c.failures = append(c.failures, fmt.Errorf("at %v: %s", c.now, fmt.Sprintf(format, arguments...)))
		c.recordEvent("FAILURE", c.failures[len(c.failures)-1])
	}
}

// verifyApplied checks the invariants of a replica's applied state.
func (c *cluster) verifyApplied(name string, view *protocol.View) {
	summary := view.GetSummary()
	if summary.Floor > c.getTrueTime() {
		c.recordFailure("the floor of %s is %v ahead of true time", name, summary.Floor.Sub(c.getTrueTime()))
	}
	if hash, found := c.appliedHashes[summary.Index]; found && hash != summary.Hash {
		c.recordFailure("%s applied another history at index %d", name, summary.Index)
	}
	// A cold start's entry is applied before any other disk has it, and may be lost unreleased
	// with that disk. So it must not replace an applied entry, but another may replace it.
	if isFounding := c.observeMembership(summary.Membership); !isFounding || summary.Index != summary.Membership.Index {
		c.appliedHashes[summary.Index] = summary.Hash
	}
}

// observeMembership reports whether a cold start created membership, which is the case if all of its Raft IDs are new in it.
func (c *cluster) observeMembership(membership *wire.Membership) (isFounding bool) {
	isFounding = true
	for _, member := range membership.Members {
		c.admissionIndexes[member.RaftId] = cmp.Or(c.admissionIndexes[member.RaftId], membership.Index)
		isFounding = isFounding && c.admissionIndexes[member.RaftId] == membership.Index
	}
	return isFounding
}

// verifyMark checks that a machine never returns to a Raft ID that it gave up.
func (c *cluster) verifyMark(m *machine, raftID uint64) {
	if raftID != 0 && raftID != m.markedRaftID && c.usedRaftIDs[raftID] {
		c.recordFailure("%s resumed under the retired Raft ID %x", m.name, raftID)
	}
	m.markedRaftID, c.usedRaftIDs[raftID] = raftID, true
}

// verifyRun returns every failure of the run.
func (c *cluster) verifyRun() error {
	return errors.Join(errors.Join(c.failures...), c.sentProposals.verifySizes(), c.history.Verify().Err())
}

// logRecorder turns a replica's log messages into counts, which show the recovery
// paths that a run reached. The attributes "cause" and "content" split a count.
type logRecorder struct {
	cluster *cluster
	node    string
}

func (r logRecorder) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}
func (r logRecorder) WithAttrs([]slog.Attr) slog.Handler { return r }
func (r logRecorder) WithGroup(string) slog.Handler      { return r }

func (r logRecorder) Handle(_ context.Context, record slog.Record) error {
	name, details := "replica: "+record.Message, []any{r.node}
	record.Attrs(func(attribute slog.Attr) bool {
		if attribute.Key == "cause" || attribute.Key == "content" {
			name += " " + attribute.String()
		} else {
			details = append(details, attribute)
		}
		return true
	})
	r.cluster.recordEvent(name, details...)
	return nil
}
