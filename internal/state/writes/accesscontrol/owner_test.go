package accesscontrol_test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestOwnerChangesOnlyFromTheExpectedOne(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `set_owner {items: ["group a", "group b"] owner: "first"}`)
	f.ExpectRefusal("admin", apierror.FailedPrecondition, `set_owner {items: ["group c", "group a"] owner: "second"}`)
	f.ExpectRefusal("admin", apierror.FailedPrecondition, `set_owner {items: "group a" previous_owner: "second"}`)
	f.RunWrite("admin", `set_owner {items: "group a" owner: "second" previous_owner: "first"}`)
	f.RunWrite("admin", `set_owner {items: "group b" previous_owner: "first"}`)
	listed, err := f.NewReader().ListOwnedItems(statetest.NewCaller("admin"), &pb.ListOwnedItemsRequest{})
	testutil.RequireNoError(t, err)
	statetest.RequireSameMessage(t, listed, &pb.ListOwnedItemsResponse{Items: []*pb.OwnedItem{{Item: "group a", Owner: "second"}}})
}

func TestOnlyTheReleaseOfAnItemNeedsNoClock(t *testing.T) {
	const outage = apierror.ClockEvidenceMissing
	for format, expected := range map[migration.Format]string{migration.Format5: outage, migration.Format6: statetest.Succeeded} {
		f := statetest.NewFixtureOfFormat(t, format)
		f.RunWrite("admin", `set_owner {items: "group a" owner: "first"}`)
		f.ClockFailure = outage
		f.ExpectWrite("admin", f.ParseWrite(`set_owner {items: "group a" owner: "second" previous_owner: "first"}`), outage)
		f.ExpectWrite("admin", f.ParseWrite(`set_owner {items: "group a" previous_owner: "first"}`), expected)
	}
}
