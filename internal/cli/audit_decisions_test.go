package cli_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

// connectAs returns a client of the test server whose caller is subject, or the admin for "".
func (f *applyFixture) connectAs(subject string) *client.Client {
	config := client.Config{Endpoints: []client.Endpoint{{Address: f.address}}, Plaintext: true}
	if subject != "" {
		config.GetToken = func(context.Context) (string, error) { return "subject=" + subject, nil }
	}
	connection, err := client.New(config)
	testutil.RequireNoError(f, err)
	f.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestDecisionsNameTheDelegatorsOfLiveAndPurgedGrants(t *testing.T) {
	f := newApplyFixture(t)
	admin, alice, bot := f.connectAs(""), f.connectAs("alice"), f.connectAs("bot")
	actions, log, firstID := []string{"read"}, "", ""
	for index, ttl := range []time.Duration{time.Minute, 24 * time.Hour, time.Minute} {
		resource := fmt.Sprint("r", index)
		result, err := admin.Grant(t.Context(),
			&pb.GrantRequest{Subject: "alice", Actions: actions, Resource: resource, Ttl: durationpb.New(ttl), DelegationDepth: 2})
		testutil.RequireNoError(t, err)
		result, err = alice.Delegate(t.Context(),
			&pb.DelegateRequest{ParentGrantId: result.Grant.GrantId, Subject: "bot", Actions: actions, Resource: resource, DelegationDepth: 1})
		testutil.RequireNoError(t, err)
		result, err = bot.Delegate(t.Context(),
			&pb.DelegateRequest{ParentGrantId: result.Grant.GrantId, Subject: "job", Actions: actions, Resource: resource})
		testutil.RequireNoError(t, err)
		log += fmt.Sprintf(`{"subject": "job", "resource": %q, "reason": "ALLOWED", "grant_id": %q}`+"\n", resource, result.Grant.GrantId)
		if index == 0 {
			firstID = result.Grant.GrantId
		}
	}
	for range 3 {
		testutil.RequireNoError(t, f.server.AdvanceTime(time.Hour))
	}
	if _, err := admin.GetGrant(t.Context(), &pb.GetGrantRequest{GrantId: firstID}); err == nil {
		t.Fatal("the first grant is readable, expected that it is purged")
	}
	path := filepath.Join(t.TempDir(), "decisions.jsonl")
	log += `{"subject": "job", "resource": "x", "reason": "ALLOWED", "grant_id": "g_00000000ffff0001c0ffee42"}`
	testutil.RequireNoError(t, os.WriteFile(path, []byte(log), 0o600))
	output := f.expectCommand(0, "", "audit decisions --json "+path, `"on_behalf_of":"(unknown)"`, "incomplete")
	testutil.RequireEqual(t, "complete chains", strings.Count(output, `"delegators":["alice","bot"]`), 3)
}

func TestDamageInADecisionLogHidesNoOtherDecision(t *testing.T) {
	const decision = `{"subject": "job", "resource": "x", "reason": "NO_GRANT"}` + "\n"
	f := newApplyFixture(t)
	for _, damage := range []string{
		strings.Repeat("\x00", 10), `{"sub` + strings.Repeat("\x00", 128<<10), strings.Repeat("x", 3<<20) + "\n",
	} {
		path := filepath.Join(t.TempDir(), "decisions.jsonl")
		testutil.RequireNoError(t, os.WriteFile(path, []byte(decision+damage+decision+damage), 0o600))
		output := f.expectCommand(0, "", "audit decisions --json "+path+" "+path)
		testutil.RequireEqual(t, "the count of decisions", strings.Count(output, "NO_GRANT"), 4)
		testutil.RequireEqual(t, "the count of warnings", strings.Count(output, "incomplete"), 4)
	}
}
