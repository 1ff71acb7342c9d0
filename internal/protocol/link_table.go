package protocol

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/protocol/continuity"
	"polaris.example/grantd/internal/protocol/election"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/wire"
)

// linkTable adds to a continuity.Table its clock readings, and the witness page that carries its state to the next process.
type linkTable struct {
	*continuity.Table
	environment Environment
	// isDiskProved is true if this boot has run Raft on the disk, and nothing suggests a rollback since.
	isDiskProved bool
	// savedLinks is the encoded links and sync leases in the witness page.
	savedLinks []byte
	// inheritedSyncLeases is the previous process's state of the sync leases, until a member takes it.
	inheritedSyncLeases []byte
}

func newLinkTable(options NodeOptions) *linkTable {
	t := &linkTable{environment: options.Environment}
	t.Table = continuity.NewTable(continuity.Config{
		Node: options.Node, Timeout: options.MaxFloorAge, Random: options.Random,
		HasGenerationCounter: options.HasGenerationCounter, IsNeverRestored: options.SavedMarkBeyondRestore,
	}, t.readSample())
	return t
}

func (t *linkTable) readSample() continuity.Sample {
	return continuity.Sample{Reading: t.environment.ReadClocks(), WitnessRunTime: t.environment.GetWitnessRunTime()}
}

// readMeasuredTime reads the clock that held sync leases run on.
func (t *linkTable) readMeasuredTime() time.Duration { return t.GetMeasuredTime(t.readSample()) }

// loadPage returns the previous process's isDiskProved, unless the machine has been stopped since.
func (t *linkTable) loadPage(options NodeOptions) (wasDiskProved bool) {
	// If the mark is outdated, a later process ran without this page, whose counters would make the machine appear to be a memory image.
	if metadata := options.Disk.GetMetadata(); !recovery.IsMarkOutdated(options.Mark, metadata.Token, metadata.PreviousToken) {
		t.LoadState(options.Links)
		t.inheritedSyncLeases = options.Links.GetSyncLeases()
	}
	wasStopped := t.Tick(t.readSample(), false)
	return options.Links.HasDiskProof() && !wasStopped
}

// savePage stores the links and syncLeases, which may be nil, in the witness page.
func (t *linkTable) savePage(syncLeases []byte) {
	if syncLeases == nil {
		// A crash during the replay of the log must not lose a pin.
		syncLeases = t.inheritedSyncLeases
	}
	t.savedLinks = append(t.EncodeState(), syncLeases...)
	t.saveDiskProof()
}

// saveDiskProof keeps isDiskProved across a crash in a cold start, when the disk has no Raft ID for the mark to prove.
func (t *linkTable) saveDiskProof() {
	t.environment.WriteLinks(continuity.AppendDiskProof(t.savedLinks, t.isDiskProved))
}

// listIgnoredVoters returns the reachable voters that this node has ignored for fenceDelay.
func (t *linkTable) listIgnoredVoters(cluster election.Cluster) (names []string) {
	for _, voter := range t.ListVoters() {
		linkState, age := t.GetState(voter)
		if linkState == continuity.Connected && age > getFenceDelay(cluster) && cluster.Peers.GetPeer(voter).IsReachable(cluster.Now) {
			names = append(names, voter)
		}
	}
	return names
}

// isIgnored reports whether node is a voter whose messages arrive, but do not count. It is false for a voter without a link.
func (t *linkTable) isIgnored(node string) bool {
	if !slices.Contains(t.ListVoters(), node) {
		return false
	}
	linkState, _ := t.GetState(node)
	return linkState == continuity.Connected || t.IsBehind(node)
}

// isConnecting reports whether the link to a reachable voter has yet to complete its round trips.
func (t *linkTable) isConnecting(cluster election.Cluster) bool {
	return slices.ContainsFunc(t.ListVoters(), func(voter string) bool {
		linkState, _ := t.GetState(voter)
		return linkState == continuity.Interrupted && cluster.Peers.GetPeer(voter).IsReachable(cluster.Now)
	})
}

func (t *linkTable) attachHeader(node string, envelope *wire.Envelope) {
	now := t.readSample()
	header := t.GetHeader(node, now)
	envelope.FromEpoch = header.FromEpoch
	envelope.ToEpoch = header.ToEpoch
	envelope.LinkCounter = header.Counter
	envelope.RunTimeNanos = int64(header.RunTime)
	envelope.NeverResumes = header.NeverResumes
}
