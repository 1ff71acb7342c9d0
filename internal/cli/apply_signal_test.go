package cli

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"
)

func TestSignalEndsAnApplyThatWaitsForInput(t *testing.T) {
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
	root.SetArgs([]string{"apply", "-"})
	root.SetIn(reader)
	if err := root.ExecuteContext(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("the error is %v, expected the cancellation", err)
	}
}
