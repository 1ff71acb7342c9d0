package lease

import (
	"math/rand/v2"
	"testing"
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/wire"
)

func newVoterQuorum(voterCount uint64) membership.Quorum {
	voters := &wire.Membership{}
	for raftID := uint64(1); raftID <= voterCount; raftID++ {
		voters.Members = append(voters.Members, &wire.Member{RaftId: raftID, Role: wire.Member_VOTER})
	}
	return membership.NewQuorum(voters)
}

// Each round has a random duration, and requests are lost, repeated and reordered.
func TestGrantorHonorsEveryUsedLeaseWhateverItsDuration(t *testing.T) {
	quorum, usedCount := newVoterQuorum(1), 0
	for seed := range uint64(200) {
		random, grantor, holder := rand.New(rand.NewPCG(seed, 0)), newSettledGrantor(), NewHolder(0, 10)
		var requests []Request
		for now := time.Duration(0); now < 5*time.Second; now += 50 * time.Millisecond {
			if len(requests) == 0 || random.IntN(4) == 0 {
				durations := GetDurations(false, peers.NewExtraDelay(time.Duration(random.IntN(900)-300)*time.Millisecond))
				_, id := holder.StartRound(clock.Reading{Host: now}, 0, durations)
				requests = append(requests, Request{Round: id, AppliedIndex: 10, HonoredDuration: durations.Honored})
			}
			if random.IntN(4) == 0 {
				reply := grantor.HandleRequest(now, holderA, requests[max(0, len(requests)-1-random.IntN(3))])
				reply.Round, _ = holder.FindRound(reply.Round, 0)
				holder.ObserveReply(1, reply)
			}
			grantor.AdvanceCleared(now)
			// With more grantors, this one's grant also counts for each earlier round.
			for round, _ := holder.GetLease(quorum); round > 0; round-- {
				if sentAt, _ := holder.GetSentAt(round); now < sentAt.Host+holder.GetDurations(quorum, round).Held {
					if usedCount++; !grantor.IsHonoring(holderA.Node) {
						t.Fatalf("seed %d: at %v the lease of round %d is used but not honored", seed, now, round)
					}
				}
			}
		}
	}
	expectEqual(t, "some lease was used", usedCount > 0, true)
}

func TestLeaseOfAResumableGrantorAmongFiveIsNotLengthened(t *testing.T) {
	durations := GetDurations(true, peers.NewExtraDelay(time.Hour))
	for voterCount, expected := range map[uint64]time.Duration{5: maxEndorsedHeldDuration, 6: 600 * time.Millisecond} {
		holder := NewHolder(0, 10)
		round, _ := holder.StartRound(clock.Reading{}, 0, durations)
		holder.ObserveReply(1, Reply{Round: round, Granted: true, Endorsement: membership.Endorsement{IsRequired: true}})
		expectEqual(t, "held duration", holder.GetDurations(newVoterQuorum(voterCount), round).Held, expected)
	}
}
