package client

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

// stampRecorder keeps the caller_nanos of the last message.
type stampRecorder struct {
	streamTransport
	request pb.CheckStreamRequest
}

func (r *stampRecorder) sendMessage(message []byte) { _ = r.request.UnmarshalVT(message) }

func TestStampsFollowTheUnslewedClock(t *testing.T) {
	transport, unslewed := &stampRecorder{}, time.Hour
	stream := &checkStream{transport: transport}
	getStamp := func() time.Duration {
		stream.mutex.Lock()
		defer stream.mutex.Unlock()
		stream.heartbeatQueuedAt, stream.heartbeatSentAt = 1, 0
		stream.sendNext()
		return time.Duration(transport.request.CallerNanos)
	}
	slewed := getStamp()
	stream.callerClock.followUnslewedClock(func() time.Duration { return unslewed })
	first := getStamp()
	testutil.RequireEqual(t, "the stamps are continuous", slewed <= first && first <= readClock(), true)
	unslewed += time.Minute
	testutil.RequireEqual(t, "stamp after a minute", getStamp(), first+time.Minute)
	stream.callerClock.followUnslewedClock(readUnslewedClock)
	testutil.RequireEqual(t, "stamp after the next heartbeat", getStamp(), first+time.Minute)
}
