package sequencer

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/wire"
)

func TestSearchesAreWeighedByTheMembershipsThatPrecedeThem(t *testing.T) {
	newNesting := func(group string) *pb.Write {
		return &pb.Write{Operation: &pb.Write_AddMember{AddMember: &pb.AddMemberRequest{Group: group, MemberGroup: "team"}}}
	}
	// Only the group "staff" has ancestors in the applied state.
	s := New(func(_ state.CostKey, write *pb.Write) int {
		if write.GetAddMember().GetGroup() == "staff" {
			return turnStepCount
		}
		return 0
	})
	observeAdditions(s, "noisy", 100_000, 1)
	proposal := newProposal("noisy", 1, newNesting("team"), 2000)
	proposal.Writes[0] = newNesting("staff")
	s.AdmitProposal(proposal)
	if writeCount := appendEntry(s, 1, &wire.ClockRecord{})["noisy"]; writeCount > 1+maxEntryWeight/maxTurnWeight {
		t.Fatalf("the first entry has %d writes, expected at most %d", writeCount, 1+maxEntryWeight/maxTurnWeight)
	}
	s.ObserveProgress(0, 1, nil)
	if writeCount := appendEntry(s, 2, &wire.ClockRecord{})["noisy"]; writeCount < 50 {
		t.Fatalf("the entry after the release has %d writes, expected at least 50", writeCount)
	}
}
