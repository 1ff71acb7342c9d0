package manifest

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestPlanUsesTheIntervalWhileTheFloorLags(t *testing.T) {
	state, now := newState(), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	state.status = &pb.GetStatusResponse{Ready: true, Interval: &pb.Interval{Earliest: timestamppb.New(now)}}
	for end, expectedCount := range map[string]int{"2020-01-01T00:00:00Z": 0, "2030-01-01T00:00:00.05Z": 0, "2030-01-01T00:01:00Z": 1} {
		file, err := parseContent(fmt.Sprintf("owner: x\ngrants: [{subject: a, resource: b, actions: c, expires_at: %q}]", end))
		testutil.RequireNoError(t, err)
		plan, err := NewPlan(state, file.Items, Options{})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "creations of a grant that ends at "+end, len(plan.Changes), expectedCount)
	}
}

// Version 0.2.0 stored group names that the state machine of a trial refuses.
func TestTrialOmitsGroupsThatNoItemNames(t *testing.T) {
	state := newState()
	state.addSpec(Group, &pb.Group{Name: "Sales "})
	state.addSpec(Group, &pb.Group{Name: "named"})
	file, err := parseContent("owner: x\ngrants: [{group: named, resource: b, actions: c, ttl: 1d}]")
	testutil.RequireNoError(t, err)
	plan, err := NewPlan(state, file.Items, Options{})
	testutil.RequireNoError(t, err)
	trial, err := NewTrialPlan(state, file.Items, Options{}, plan)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "items of the trial", len(trial.Changes), 2)
	testutil.RequireEqual(t, "stub", trial.Changes[0].Key, "group named")
}
