//go:build integration

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/wire"
)

// a2 hears the isolated leader longest, so it has the longest log, and misses a failed election of the others.
func TestVoterWithAStaleTermCampaignsAgain(t *testing.T) {
	var latencies []time.Duration
	for seed := range uint64(7) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScenario(t, Options{Seed: seed})
			leader, healthy := s.getLeader(), s.getMachines("a1", "a2", "c1")
			s.runFor(s.drawDuration(0, time.Second))
			s.network.blockTraffic(s.machines, []*machine{leader})
			s.network.blockTraffic([]*machine{leader}, s.getOthers(s.getMachine("a2")))
			faulty := s.getOthers(append(healthy, leader)...)[0]
			s.network.intercept = func(path link, envelope *wire.Envelope) bool {
				message := &raftpb.Message{}
				isRaft := envelope.GetRaft() != nil && proto.Unmarshal(envelope.GetRaft(), message) == nil
				return path.from == faulty.name && isRaft && message.GetType() != raftpb.MsgPreVoteResp
			}
			latencies = append(latencies, s.measureWrite(s.getMachine("c1")))
		})
	}
	// Raft's random timer disturbs some elections.
	if slices.Sort(latencies); len(latencies) > 0 && latencies[len(latencies)/2] > 2200*time.Millisecond {
		t.Errorf("the write took %v of simulated time, expected a median of at most 2.2s", latencies)
	}
}
