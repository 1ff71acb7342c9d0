package peer

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
)

// testTimeout only ends a test that would otherwise hang.
const testTimeout = 20 * time.Second

type logBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(line)
}

func (b *logBuffer) countMatches(text string) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return strings.Count(b.buffer.String(), text)
}

type testNode struct {
	*Transport
	received chan *wire.Envelope
	log      logBuffer
}

func deriveKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func startNode(t testing.TB, name string, edits ...func(*Options)) *testNode {
	t.Helper()
	node := &testNode{received: make(chan *wire.Envelope, 1<<16)}
	options := Options{
		ClusterID: "cluster", Node: name, Key: deriveKey(name), ListenAddress: "127.0.0.1:0",
		Logger: slog.New(slog.NewTextHandler(&node.log, &slog.HandlerOptions{Level: slog.LevelDebug})),
		Deliver: func(_ string, envelopes []*wire.Envelope) {
			for _, envelope := range envelopes {
				node.received <- envelope
			}
		},
	}
	for _, edit := range edits {
		edit(&options)
	}
	var err error
	node.Transport, err = New(options)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() {
		testutil.RequireNoError(t, node.Close())
		if t.Failed() {
			t.Logf("log of node %s:\n%s", name, &node.log.buffer)
		}
	})
	return node
}

func describeNode(name string, node *testNode) *pb.Node {
	return &pb.Node{Name: name, PeerAddress: node.GetAddress(), PeerKeys: [][]byte{deriveKey(name).Public().(ed25519.PublicKey)}}
}

// introduceNodes gives both a node list that has them as "a" and "b".
func introduceNodes(a, b *testNode) {
	nodes := []*pb.Node{describeNode("a", a), describeNode("b", b)}
	b.SetNodes(nodes)
	a.SetNodes(nodes)
}

// The sequence number of a test message is its FromIncarnation.
func newControlMessage(sequence uint64) *wire.Envelope {
	return &wire.Envelope{FromIncarnation: sequence, Body: &wire.Envelope_Progress{Progress: &wire.Progress{}}}
}

func newRaftMessage(sequence uint64, data []byte) *wire.Envelope {
	return &wire.Envelope{FromIncarnation: sequence, Body: &wire.Envelope_Raft{Raft: data}}
}

func (n *testNode) receiveEnvelope(t testing.TB) *wire.Envelope {
	t.Helper()
	select {
	case envelope := <-n.received:
		return envelope
	case <-time.After(testTimeout):
		t.Fatal("timeout waiting for a message")
		return nil
	}
}

// sendUntilReceived repeats a message from a to b, and returns the other sequence numbers that arrive first.
func sendUntilReceived(t testing.TB, a, b *testNode, envelope *wire.Envelope) (others []uint64) {
	t.Helper()
	testutil.WaitUntil(t, testTimeout, "the message arrives", func() bool {
		a.Send("b", envelope)
		for len(b.received) > 0 {
			sequence := (<-b.received).FromIncarnation
			if sequence == envelope.FromIncarnation {
				return true
			}
			others = append(others, sequence)
		}
		return false
	})
	return others
}

// blackHoleProxy forwards to a loopback address. A direction of a connection that
// meets a partition stays silent permanently, and closes are not forwarded during one.
type blackHoleProxy struct {
	net.Listener
	dropsRequests, dropsReplies atomic.Bool
}

func startProxy(t testing.TB, target string) *blackHoleProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	proxy := &blackHoleProxy{Listener: listener}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", target)
			if err != nil {
				client.Close()
				continue
			}
			go forwardBytes(client, server, &proxy.dropsRequests)
			go forwardBytes(server, client, &proxy.dropsReplies)
		}
	}()
	return proxy
}

func forwardBytes(source, destination net.Conn, drops *atomic.Bool) {
	defer source.Close()
	for buffer, isSilent := make([]byte, 32<<10), false; ; {
		size, err := source.Read(buffer)
		if isSilent = isSilent || drops.Load(); !isSilent {
			_, _ = destination.Write(buffer[:size])
		}
		if err != nil {
			if !isSilent {
				destination.Close()
			}
			return
		}
	}
}

func routeThrough(proxy *blackHoleProxy) func(*Options) {
	return func(options *Options) { options.AddressOverrides = map[string]string{"b": proxy.Addr().String()} }
}
