package cli

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"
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
