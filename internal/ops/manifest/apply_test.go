package manifest

import (
	"slices"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestDenyRulesAreSentInSmallerBatchesThanGrants(t *testing.T) {
	countBatches := func(write *pb.Write) int {
		return len(splitIntoBatches(slices.Repeat([]plannedWrite{{write: write}}, 1001)))
	}
	testutil.RequireEqual(t, "batches of grants", countBatches(&pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{}}}), 2)
	rule := &pb.Write{Operation: &pb.Write_PutDenyRule{PutDenyRule: &pb.PutDenyRuleRequest{}}}
	testutil.RequireEqual(t, "batches of deny rules", countBatches(rule), 41)
}
