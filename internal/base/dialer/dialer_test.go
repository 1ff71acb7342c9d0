package dialer

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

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

func TestWaitForAnyAddressOutlastsASlowLookup(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		const lookupDuration = 10 * time.Second
		d := &Dialer{LookupHost: func(_ context.Context, host string) ([]string, error) {
			if host == "absent.invalid" {
				return nil, errors.New("no such host")
			}
			time.Sleep(lookupDuration)
			return []string{"127.0.0.1"}, nil
		}}
		start, addresses := time.Now(), []string{"absent.invalid:1", "a1.invalid:1"}
		testutil.RequireNoError(t, d.WaitForAnyAddress(t.Context(), addresses[:1]))
		testutil.RequireNoError(t, d.WaitForAnyAddress(t.Context(), []string{"127.0.0.1:1"}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		testutil.RequireEqual(t, "the wait has timed out", errors.Is(d.WaitForAnyAddress(ctx, addresses), context.DeadlineExceeded), true)
		for range 2 {
			testutil.RequireNoError(t, d.WaitForAnyAddress(t.Context(), addresses))
			testutil.RequireEqual(t, "the simulated duration", time.Since(start), lookupDuration)
		}
	})
}
