package delayproxy

import (
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestArrivalPrecedesALateReadByAtMostMaxArrivalAge(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer sender.Close()
	receiver, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer receiver.Close()
	reader, err := newArrivalReader(receiver)
	testutil.RequireNoError(t, err)
	// Linux enables timestamps asynchronously, so the first messages can lack one.
	testutil.WaitUntil(t, testTimeout, "an arrival precedes its read", func() bool {
		writeText(t, sender, "x")
		time.Sleep(5 * maxArrivalAge)
		readAt := time.Now()
		_, arrivedAt, err := reader.readData(make([]byte, 1))
		testutil.RequireNoError(t, err)
		if age := readAt.Sub(arrivedAt); age > maxArrivalAge {
			t.Fatalf("the arrival is %v before the read, expected at most %v", age, maxArrivalAge)
		}
		return arrivedAt.Before(readAt)
	})
}

// One read can return several messages, and must not give the last the arrival of the first.
func TestOverlappingMessagesEachTakeTheWholeRoundTrip(t *testing.T) {
	const roundTrip, messageCount = time.Millisecond, 2000
	connection, start := dialProxy(t, startEchoProxy(t, roundTrip)), time.Now()
	go func() {
		for range messageCount {
			sentAt := time.Since(start)
			_ = binary.Write(connection, binary.BigEndian, sentAt) // A failure makes the reader fail too.
			for time.Since(start) < sentAt+roundTrip/20 {
				time.Sleep(time.Microsecond)
			}
		}
	}()
	for range messageCount {
		var message [8]byte
		_, err := io.ReadFull(connection, message[:])
		testutil.RequireNoError(t, err)
		if elapsed := time.Since(start) - time.Duration(binary.BigEndian.Uint64(message[:])); elapsed < roundTrip {
			t.Fatalf("the round trip took %v, expected at least %v", elapsed, roundTrip)
		}
	}
}
