package cluster_test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestFormat4RefusesAPromotion(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format4)
	f.ExpectWrite("admin", f.NewPutNode(statetest.NewNode("c9", true, 3)), apierror.FailedPrecondition, "the set of voters is fixed")
}

func TestPutNodeChangesTheVotersOnlyFromFiveToSix(t *testing.T) {
	f := statetest.NewFixture(t)
	for _, test := range []struct {
		node         *pb.Node
		expectedText string
	}{
		{statetest.NewNode("c9", true, 3), "only a cluster of five voters"},
		{statetest.NewNode("c2", true, 4), "add the node as a check replica"},
		{statetest.NewNode("a1", false, 1), "a voter cannot become a check replica"},
	} {
		f.ExpectWrite("admin", f.NewPutNode(test.node), apierror.FailedPrecondition, test.expectedText)
	}
}
