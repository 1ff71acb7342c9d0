package elevation_test

import (
	"errors"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
)

func TestKnownIssueEmptyActionsOverProtobufRequestEverything(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ExpectWrite("admin", f.NewEntitlement("docs", 0), statetest.Succeeded)
	sent, received := f.NewRequest("docs"), &pb.Write{}
	sent.GetRequestAccess().Actions = []string{}
	encoded, err := proto.Marshal(sent)
	testutil.RequireNoError(t, errors.Join(err, proto.Unmarshal(encoded, received)))
	testutil.ExpectFailure(t, "an empty list was granted", func() error {
		if state.ValidateWrite(received) != nil {
			return nil
		}
		if granted := f.ApplyWrites("alice", received)[0].Grant; granted != nil {
			return fmt.Errorf("an empty list was granted %q", granted.Actions)
		}
		return nil
	})
}
