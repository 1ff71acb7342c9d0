package sequencer

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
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

func TestSearchesAreWeighedByTheMembershipsOfOtherCallersThatTheyReach(t *testing.T) {
	const nesting = `add_member {group: "%v" member_group: "%v" ttl {seconds: 60}}`
	f := statetest.NewFixture(t)
	for _, group := range []string{"staff", "team", "squad", "unrelated", "leaf"} {
		f.RunWrite("admin", `create_group {group: %q}`, group)
	}
	for ancestor := range 3000 {
		f.ApplyWrites("admin", f.ParseWrite(`create_group {group: "%d"}`, ancestor), f.ParseWrite(nesting, ancestor, "staff"))
	}
	f.RunWrite("admin", nesting, "team", "squad")
	for origin, isExpensive := range map[string]bool{"team": true, "squad": true, "unrelated": false} {
		s := New(f.Machine.EstimateSteps)
		s.SetMemberSearchPredicate(f.Machine.MaySearchMember)
		search := f.ParseWrite(`remove_member {group: "leaf" member_group: %q}`, origin)
		s.ObserveCosts(0, []state.WriteCost{{CostKey: state.NewCostKey("second", []*pb.Write{search}, 0), WriteCount: 1, StepCount: 1}})
		s.AdmitProposal(newProposal("first", 1, f.ParseWrite(nesting, "staff", "team"), 1))
		appendEntry(s, 1, &wire.ClockRecord{})
		s.AdmitProposal(newProposal("second", 2, search, 2000))
		if writeCount := appendEntry(s, 2, &wire.ClockRecord{})["second"]; writeCount == 0 || (writeCount < 50) != isExpensive {
			t.Errorf("the entry has %d searches from %q, expected 1 to 49 = %t", writeCount, origin, isExpensive)
		}
	}
}

func TestWindowThatCheapWritesHaveGrownAdmitsFewUnboundedSearches(t *testing.T) {
	s := New(func(_ state.CostKey, write *pb.Write) int {
		if write.GetAddMember() != nil {
			return maxPendingStepCount
		}
		return 0
	})
	s.pacer.window = maxWindowWeight
	index := uint64(0)
	fillWindow := func(subject string) (writeCount int) {
		for s.IsEntryDue(0) {
			index++
			writeCount += appendEntry(s, index, &wire.ClockRecord{})[subject]
		}
		return writeCount
	}
	search := &pb.Write{Operation: &pb.Write_AddMember{AddMember: &pb.AddMemberRequest{Group: "team", MemberGroup: "team"}}}
	const searchCount = 100
	s.AdmitProposal(newProposal("noisy", 1, search, searchCount))
	sequencedCount := fillWindow("noisy")
	if limit := (baseWindowWeight + maxEntryWeight) / convertToWeight(maxPendingStepCount); sequencedCount > limit {
		t.Fatalf("%d searches are unreleased, expected at most %d", sequencedCount, limit)
	}
	for s.ObserveProgress(0, index, nil); sequencedCount < searchCount; s.ObserveProgress(0, index, nil) {
		sequencedCount += fillWindow("noisy")
	}

	const grantCount = 2 * baseWindowWeight
	for number := range uint64(grantCount / 1000) {
		s.AdmitProposal(newProposal("loader", 1000*(number+1), grantWrite, 1000))
	}
	if writeCount := fillWindow("loader"); writeCount != grantCount {
		t.Fatalf("%d grants are unreleased after the last search was released, expected %d", writeCount, grantCount)
	}
}

func TestAtomicWriteWeighsAtLeastAsMuchAsItsSteps(t *testing.T) {
	f := statetest.NewFixture(t)
	wide := f.NewGrant("alice", time.Hour)
	for index := range 4 * actionsPerWeight {
		wide.GetGrant().Actions = append(wide.GetGrant().Actions, fmt.Sprint(index))
	}
	nesting := f.ParseWrite(`add_member {group: "outer" member_group: "inner" ttl {seconds: 60}}`)
	atomic := statetest.NewAtomicSample(wide, nesting)
	testutil.RequireEqual(t, "weight", getWeight(atomic), getWeight(wide)+getWeight(nesting))
	costs, key := newCostTable(estimateNoSteps), state.CostKey{Subject: "admin"}
	costs.addPendingMembership(key, atomic, &windowEntry{})
	testutil.RequireEqual(t, "pending steps", costs.totalPendingStepCount, minNestingStepCount)
}
