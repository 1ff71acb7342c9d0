package sim

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/wire"
)

// firstExtendedSeed is the lowest seed that has extendedFaults, and may have Options.MayRestoreSnapshots.
const firstExtendedSeed = 2_000_000_000

var extendedFaults = []fault{{"election on a faulty disk", electOnFaultyDisk}}

// leaderTerm is a term that a Raft ID has led.
type leaderTerm struct{ raftID, term uint64 }

// verifyRaftMessage checks that the disk has what an outgoing Raft message asserts, and that no two processes of a machine lead one term.
func (p *process) verifyRaftMessage(envelope *wire.Envelope) {
	if envelope.GetRaft() == nil {
		return
	}
	message := &raftpb.Message{}
	if err := proto.Unmarshal(envelope.GetRaft(), message); err != nil {
		p.cluster.recordFailure("decode a Raft message of %s: %v", p.name, err)
		return
	}
	kind, term := message.GetType(), message.GetTerm()
	isFromLeader := kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat
	if isFromLeader {
		key := leaderTerm{raftID: message.GetFrom(), term: term}
		if previous, found := p.leaderIncarnations[key]; found && previous != envelope.FromIncarnation {
			p.cluster.recordFailure("%s leads term %d twice", p.name, term)
		}
		p.leaderIncarnations[key] = envelope.FromIncarnation
	}
	assertsTerm := isFromLeader || kind == raftpb.MsgVote || kind == raftpb.MsgVoteResp || kind == raftpb.MsgAppResp
	if syncedTerm := p.disk.GetMetadata().Term; assertsTerm && term > syncedTerm {
		p.cluster.recordFailure("%s sent %v in term %d, but its disk has term %d", p.name, kind, term, syncedTerm)
	}
}

// electOnFaultyDisk crashes the leader while the syncs of m are slow, hang, or fail late. Its repair crashes m and restarts both.
func electOnFaultyDisk(m *machine) func() {
	c, p := m.cluster, m.process
	index := slices.IndexFunc(c.machines, (*machine).isLeader)
	if p == nil || index < 0 || c.machines[index] == m {
		return nil
	}
	leader := c.machines[index]
	p.minTaskDelay = drawElement(c, []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, time.Hour})
	if c.drawChance(0.5) {
		p.volume.FailWritesAfter(c.random.IntN(3), errInjected)
	}
	leader.crashProcess()
	return func() {
		m.killProcess()
		for _, stopped := range []*machine{m, leader} {
			if slices.Contains(c.machines, stopped) {
				stopped.startProcess()
			}
		}
	}
}
