package peer

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
)

func TestMessagesArriveInOrderAndCloseDeliversQueue(t *testing.T) {
	t.Parallel()
	a, b := startNode(t, "a"), startNode(t, "b")
	introduceNodes(a, b)
	a.Send("unknown", newControlMessage(0))
	sendUntilReceived(t, a, b, newRaftMessage(0, nil))
	for sequence := range uint64(500) {
		a.Send("b", newRaftMessage(sequence+1, bytes.Repeat([]byte{byte(sequence)}, int(sequence))))
	}
	testutil.RequireNoError(t, a.Close())
	for sequence := uint64(0); sequence < 500; {
		envelope := b.receiveEnvelope(t)
		if envelope.FromIncarnation == 0 {
			continue
		}
		if envelope.FromIncarnation != sequence+1 || !bytes.Equal(envelope.GetRaft(), bytes.Repeat([]byte{byte(sequence)}, int(sequence))) {
			t.Fatalf("received %v, expected sequence %d", envelope, sequence+1)
		}
		sequence++
	}
}

func TestLargestRaftMessageArrives(t *testing.T) {
	a, b := startNode(t, "a"), startNode(t, "b")
	introduceNodes(a, b)
	sendUntilReceived(t, a, b, newRaftMessage(0, nil))
	a.Send("b", newRaftMessage(1, make([]byte, maxReplicationSize)))
	if count := a.log.countMatches("send queue is full"); count != 1 {
		t.Fatalf("the oversized message caused %d warnings, expected 1", count)
	}
	// A busy machine can delay a message beyond maxMessageAge, so it is sent repeatedly.
	largest, envelope := newRaftMessage(2, make([]byte, 64<<20)), &wire.Envelope{}
	testutil.WaitUntil(t, testTimeout, "a large message arrives", func() bool {
		a.Send("b", largest)
		for envelope.FromIncarnation == 0 && len(b.received) > 0 {
			envelope = <-b.received
		}
		return envelope.FromIncarnation != 0
	})
	if len(envelope.GetRaft()) != 64<<20 {
		t.Fatalf("received sequence %d, expected 2", envelope.FromIncarnation)
	}
}

func TestBackPressureAffectsOnlyItsChannel(t *testing.T) {
	t.Parallel()
	unblock, raftMessages := make(chan struct{}), make(chan uint64, 256)
	var isBlocked atomic.Bool
	var b *testNode
	b = startNode(t, "b", func(options *Options) {
		options.Deliver = func(_ string, envelopes []*wire.Envelope) {
			envelope := envelopes[0] // Only proposals share a call.
			if envelope.GetRaft() == nil {
				b.received <- envelope
				return
			}
			if envelope.FromIncarnation != 0 {
				raftMessages <- envelope.FromIncarnation
			}
			isBlocked.Store(true)
			<-unblock
		}
	})
	a := startNode(t, "a")
	introduceNodes(a, b)
	// A slow handshake can outlast maxMessageAge, so the first message is sent repeatedly.
	testutil.WaitUntil(t, testTimeout, "Deliver blocks", func() bool {
		a.Send("b", newRaftMessage(0, []byte{0}))
		return isBlocked.Load()
	})
	data := make([]byte, 128<<10)
	for sequence := range uint64(128) {
		a.Send("b", newRaftMessage(sequence+1, data))
	}
	sendUntilReceived(t, a, b, newControlMessage(1))
	time.Sleep(maxMessageAge + readTimeout)
	close(unblock)
	testutil.WaitUntil(t, testTimeout, "every Raft message arrives", func() bool { return len(raftMessages) == 128 })
}

func TestSilentPartitionIsRepairedWithoutStaleMessages(t *testing.T) {
	t.Parallel()
	for name, drops := range map[string][2]bool{"both": {true, true}, "requests": {true, false}, "replies": {false, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := startNode(t, "b")
			proxy := startProxy(t, b.GetAddress())
			a := startNode(t, "a", routeThrough(proxy))
			introduceNodes(a, b)
			sendUntilReceived(t, a, b, newControlMessage(1))
			sendUntilReceived(t, a, b, newRaftMessage(4, nil))
			proxy.dropsRequests.Store(drops[0])
			proxy.dropsReplies.Store(drops[1])
			testutil.WaitUntil(t, testTimeout, "both channels are lost", func() bool { return a.log.countMatches("lost connection") == 2 })
			a.Send("b", newControlMessage(2))
			time.Sleep(maxMessageAge)
			proxy.dropsRequests.Store(false)
			proxy.dropsReplies.Store(false)
			healedAt := time.Now()
			if others := sendUntilReceived(t, a, b, newControlMessage(3)); slices.Contains(others, 2) {
				t.Fatal("a message older than maxMessageAge arrived")
			}
			t.Logf("first message arrived %v after healing", time.Since(healedAt))
		})
	}
}

func TestRestartedNodeIsRedialed(t *testing.T) {
	t.Parallel()
	a, b := startNode(t, "a"), startNode(t, "b")
	introduceNodes(a, b)
	sendUntilReceived(t, a, b, newControlMessage(1))
	restarted := startNode(t, "b")
	testutil.RequireNoError(t, b.Close())
	introduceNodes(a, restarted)
	sendUntilReceived(t, a, restarted, newControlMessage(2))
}

func TestMismatchIsRefusedAndLoggedOnce(t *testing.T) {
	t.Parallel()
	for expected, edits := range map[string][2]func(*Options){
		`cluster ID is \"other\"`:         {func(o *Options) { o.ClusterID = "other" }, func(*Options) {}},
		`is not pinned for node \"a\"`:    {func(o *Options) { o.Key = deriveKey("b") }, func(*Options) {}},
		`is not pinned for node \"b\"`:    {func(*Options) {}, func(o *Options) { o.Key = deriveKey("a") }},
		`\"b\", but reached node \"c\"`:   {func(*Options) {}, func(o *Options) { o.Node = "c" }},
		`not pinned for node \"unknown\"`: {func(o *Options) { o.Node = "unknown" }, func(*Options) {}},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			a, b := startNode(t, "a", edits[0]), startNode(t, "b", edits[1])
			introduceNodes(a, b)
			a.Send("b", newControlMessage(1))
			testutil.WaitUntil(t, testTimeout, "the mismatch is logged", func() bool { return a.log.countMatches(expected) > 0 })
			time.Sleep(3 * dialInterval)
			if len(b.received) > 0 || a.log.countMatches("WARN") != 1 || b.log.countMatches("WARN") > 1 {
				t.Fatalf("%d messages arrived, with %d and %d warnings", len(b.received), a.log.countMatches("WARN"), b.log.countMatches("WARN"))
			}
		})
	}
}

func TestOtherFormatVersionIsRefused(t *testing.T) {
	t.Parallel()
	a, b := startNode(t, "a"), startNode(t, "b")
	introduceNodes(a, b)
	socket, err := net.Dial("tcp", b.GetAddress())
	testutil.RequireNoError(t, err)
	err = a.sendHello(a.newConnection(tls.Client(socket, a.newTLSConfig())),
		&wire.Hello{FormatVersion: 2, ClusterId: "cluster", FromNode: "a", ToNode: "b", Channel: wire.Hello_CONTROL})
	if err == nil || !strings.Contains(err.Error(), "format version is 2, expected 1") {
		t.Fatalf("handshake returned %v", err)
	}
}

func TestSetNodesClosesConnectionsOfRemovedKey(t *testing.T) {
	t.Parallel()
	a, b := startNode(t, "a"), startNode(t, "b")
	introduceNodes(a, b)
	sendUntilReceived(t, a, b, newControlMessage(1))
	rotated := describeNode("a", a)
	rotated.PeerKeys = describeNode("new", a).PeerKeys
	b.SetNodes([]*pb.Node{rotated})
	testutil.WaitUntil(t, testTimeout, "the old key is refused", func() bool {
		a.Send("b", newControlMessage(2))
		return b.log.countMatches("refused peer connection") > 0 && a.log.countMatches("lost connection") > 0
	})
	for len(b.received) > 0 {
		if (<-b.received).FromIncarnation == 2 {
			t.Fatal("a message arrived after its sender's key was removed")
		}
	}
	rotated = describeNode("new", a)
	rotated.Name, rotated.PeerKeys = "a", append(rotated.PeerKeys, describeNode("a", a).PeerKeys...)
	b.SetNodes([]*pb.Node{rotated})
	sendUntilReceived(t, a, b, newControlMessage(3))
}

func TestQueueBoundsSizeAndAge(t *testing.T) {
	q, start := newQueue(1000), time.Unix(1, 0)
	for i, expected := range []bool{true, true, false} {
		if q.pushMessage(message{size: 400, queuedAt: start}) != expected {
			t.Fatalf("push %d did not return %v", i, expected)
		}
	}
	later := start.Add(2 * maxMessageAge)
	if !q.pushMessage(message{size: 1000, queuedAt: later}) || len(q.popBatch(nil, 1<<20)) != 1 || q.size != 0 {
		t.Fatal("expired messages did not make room for a new one")
	}
	if q.isIdle(later.Add(idleTimeout)) || !q.isIdle(later.Add(2*idleTimeout)) {
		t.Fatal("the queue does not become idle after idleTimeout")
	}
}

// pausedConn returns data after its deadline, as a socket can after a process pause.
type pausedConn struct{ net.Conn }

func (pausedConn) SetReadDeadline(time.Time) error { return nil }

func (pausedConn) Read(buffer []byte) (int, error) {
	time.Sleep(2 * time.Millisecond)
	return len(buffer), nil
}

func TestReadAfterPauseDiscardsBacklog(t *testing.T) {
	if size, err := (timeoutReader{pausedConn{}, time.Millisecond}).Read(
		make([]byte, 1),
	); size != 0 ||
		!errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Read returned %d, %v", size, err)
	}
}

func FuzzReadEnvelopes(f *testing.F) {
	envelope := newRaftMessage(1, []byte("data"))
	stream, err := appendFrames(nil, []message{{envelope: envelope, size: envelope.SizeVT()}, {}})
	testutil.RequireNoError(f, err)
	f.Add(stream)
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, stream := range [][]byte{data, encodeFrames(t, data)} {
			if readEnvelopes(bytes.NewReader(stream), 1<<10, func([]*wire.Envelope) bool { return true }) == nil {
				t.Fatal("the end of the stream was not reported")
			}
		}
	})
}

// BenchmarkSend measures one-way delivery with a fixed number of messages in flight.
func BenchmarkSend(b *testing.B) {
	for _, test := range []struct {
		name             string
		size, windowSize int
	}{{"latency", 64, 1}, {"small", 64, 1000}, {"large", 256 << 10, 16}} {
		b.Run(test.name, func(b *testing.B) {
			sender, receiver := startNode(b, "a"), startNode(b, "b")
			introduceNodes(sender, receiver)
			envelope := newRaftMessage(1, make([]byte, test.size))
			for range test.windowSize {
				sender.Send("b", envelope)
			}
			b.SetBytes(int64(test.size))
			for b.Loop() {
				<-receiver.received
				sender.Send("b", envelope)
			}
		})
	}
}
