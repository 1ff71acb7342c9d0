package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

func TestFailedBatchNamesItsOperationIDsInJSON(t *testing.T) {
	startFakeAPI(t)
	arguments := []string{"batch", "--json", "--node", "b1", "--timeout", "50ms"}
	requireCommand(t, `{"grant": {"subject": "alice", "ttl": "900s"}}`, arguments, 1, `"operation_id"`)
}

func TestSignalEndsABatchThatWaitsForInput(t *testing.T) {
	startFakeAPI(t)
	ctx, cancel := context.WithCancel(t.Context())
	reader, writer := io.Pipe()
	defer writer.Close()
	defer time.AfterFunc(20*time.Second, func() { writer.CloseWithError(errors.New("the command is still reading")) }).Stop()
	go func() {
		_, _ = io.WriteString(writer, "\n")
		cancel()
	}()
	root := newRootCommand()
	root.SetArgs([]string{"batch"})
	root.SetIn(reader)
	if err := root.ExecuteContext(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("the error is %v, expected the cancellation", err)
	}
}

func TestBatchAcceptsTheTimesAndLineEndsOfAnImport(t *testing.T) {
	api := startFakeAPI(t)
	const format = `{"grant": {"subject": "a", "actions": ["read"], "resource": "b", "expires_at": %q, "reason": "\"expires_at\": 1"}}`
	for _, spelling := range []string{"2030-01-31 15:04:05Z", "2030-01-31T15:04:05+0000", "31 Jan 2030 16:04:05"} {
		requireCommand(t, strings.Repeat(fmt.Sprintf(format, spelling)+"\r", 2), []string{"batch", "--time-zone", "Europe/Berlin"}, 0)
		sent := api.swapLastWrite(nil).(*pb.BatchWriteRequest).Writes[1].GetGrant()
		if sent.ExpiresAt.AsTime().Format(time.RFC3339) != "2030-01-31T15:04:05Z" || sent.Reason != `"expires_at": 1` {
			t.Errorf("%q was sent as %v", spelling, sent)
		}
	}
	requireCommand(t, fmt.Sprintf(format, "2030-01-31 15:04"), []string{"batch"}, 2, "--time-zone")
}

func TestBatchSendsEveryPrecondition(t *testing.T) {
	api := startFakeAPI(t)
	requireCommand(t, `{"grant": {"subject": "a", "actions": ["read"], "resource": "b", "ttl": "900s"}}`, []string{
		"batch", "--atomic", "--precondition", `{"grant_id": "g_1"}`, "--precondition", `{"group": "g", "subject": "a", "absent": true}`,
	}, 1, "GRANT_NOT_FOUND")
	sent := api.swapLastWrite(nil).(*pb.BatchWriteRequest).GetWrites()[0].GetAtomicWrite().GetPreconditions()
	if len(sent) != 2 || sent[0].GetGrantId() != "g_1" || sent[1].GetGroup() != "g" || !sent[1].GetAbsent() {
		t.Errorf("the preconditions are %v, expected both in their order", sent)
	}
}
