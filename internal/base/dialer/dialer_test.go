package dialer

import (
	"context"
	"errors"
	"net"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestDialSucceedsAlthoughEveryLookupOutlastsItsAttempt(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	answers := make(chan []string)
	defer close(answers)
	d := &Dialer{LookupHost: func(ctx context.Context, _ string) ([]string, error) {
		if addresses := <-answers; addresses != nil {
			return addresses, ctx.Err()
		}
		return nil, errors.New("the name server has failed")
	}}
	dialHost := func(ctx context.Context) error {
		socket, err := d.DialContext(ctx, "a1.invalid:"+port)
		if err != nil {
			return err
		}
		return socket.Close()
	}

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	testutil.RequireEqual(t, "the first attempt is canceled", errors.Is(dialHost(ended), context.Canceled), true)
	answers <- []string{"127.0.0.1"}
	// The lookup that these attempts start gets no answer.
	testutil.RequireNoError(t, dialHost(t.Context()))
	testutil.RequireNoError(t, dialHost(t.Context()))
	answers <- nil
	testutil.RequireNoError(t, dialHost(t.Context()))
}

func TestFailedFirstLookupIsReported(t *testing.T) {
	errLookup := errors.New("no such host")
	d := &Dialer{LookupHost: func(context.Context, string) ([]string, error) { return nil, errLookup }}
	if _, err := d.DialContext(t.Context(), "a1.invalid:1"); !errors.Is(err, errLookup) {
		t.Errorf("DialContext returned %v, expected %v", err, errLookup)
	}
}
