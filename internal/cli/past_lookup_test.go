package cli_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/cli"
)

func TestTestServerAnswersAPastLookupAfterAnHour(t *testing.T) {
	f := newApplyFixture(t)
	admin := f.connectAs("")
	result, err := admin.Grant(t.Context(),
		&pb.GrantRequest{Subject: "alice", Actions: []string{"read"}, Resource: "docs/a", Ttl: durationpb.New(24 * time.Hour)})
	testutil.RequireNoError(t, err)
	f.runCommands("revoke-subject alice")
	at := timestamppb.New(result.TimeFloor.AsTime().Add(10 * time.Minute))
	for range 7 {
		testutil.RequireNoError(t, f.server.AdvanceTime(10*time.Minute))
	}
	var output strings.Builder
	exitCode := cli.Run(
		[]string{"list-subjects", "read", "docs/a", "--at", at.AsTime().Format(time.RFC3339), "--plaintext", "--endpoint", f.address},
		strings.NewReader(""), &output, &output)
	if exitCode != 0 || strings.Contains(output.String(), "alice") {
		t.Errorf("exit code = %d and output = %q, expected 0 and no subject", exitCode, output.String())
	}
}
