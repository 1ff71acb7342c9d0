//go:build integration

package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/wire"
)

func TestSixVotersWriteAsFastAsFive(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, VoterCount: 6, RetainLog: true})
	load := s.runRacingLoad(s.machines, time.Second)
	load.expectAtMost("racing check", load.racingLatencies, s.getDelay("a1", "c1")+7*time.Millisecond)
	load.expectAtMost("check after the acknowledgement", load.followingLatencies, 2*time.Millisecond)
	load.expectAtMost("write", load.writeLatencies, 115*time.Millisecond)
}

// The entries reach site b and c1, which are no quorum. The forged acknowledgements stand for those
// that c2 sends for another version of each entry, which it got from an image of the leader.
func TestPairCommitNeedsThePartnersCopyOfTheSameEntry(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, VoterCount: 6, RetainLog: true})
	follower := s.getMachine("c1")
	var commit *wire.ConditionalCommit
	forgedCount := 0
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if path.to == "c1" && envelope.GetPairCommit() != nil {
			commit = envelope.GetPairCommit().Commit
		}
		if path == (link{"c2", "c1"}) && envelope.GetLeaseRequest() != nil && commit != nil {
			forged := proto.CloneOf(envelope)
			forged.Body = &wire.Envelope_PartnerAcknowledgement{
				PartnerAcknowledgement: &wire.PartnerAcknowledgement{Term: commit.Term, Index: commit.Index, Hash: commit.Hash + 1},
			}
			s.network.sendEnvelope(path.from, path.to, forged)
			forgedCount++
		}
		return path.to[0] != 'b' && path.to != "c1" && len(s.decodeRaftMessage(envelope).GetEntries()) > 0
	}
	s.runFor(200 * time.Millisecond)
	appliedIndex := follower.getStatus().AppliedIndex
	s.runFor(500 * time.Millisecond)
	if index := follower.getStatus().AppliedIndex; index != appliedIndex || forgedCount == 0 || commit.Index <= index {
		t.Errorf("c1 applied index %d after %d forged acknowledgements for %v, expected index %d", index, forgedCount, commit, appliedIndex)
	}
}
