package confirmers

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/protocol/confirmation"
	"polaris.example/grantd/internal/replica/peer"
	"polaris.example/grantd/internal/replica/waiters"
	"polaris.example/grantd/internal/server/eventloop"
)

const testTimeout = 30 * time.Second

var (
	testKey   = []byte("key")
	testReply = confirmation.Reply{ReadIndex: 7, HistoryID: 8, Interval: model.Interval{Earliest: -9, Latest: 10}}
)

func startEndpoint(t *testing.T, zone string) *Endpoint {
	loops, err := eventloop.StartGroup(eventloop.Options{LoopCount: 1, Logger: slog.Default()})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { loops.Shutdown(context.Background()) })
	endpoint, err := Start(Options{
		Zone: zone, ConfirmerCount: 1, Loop: loops, ConfirmRequest: func() confirmation.Reply { return testReply },
		Waiters: waiters.NewSet(func() check.WaitState { return check.WaitState{} }, func(uint64) {}),
	})
	testutil.RequireNoError(t, err)
	return endpoint
}

func waitForConfirmers(t *testing.T, endpoint *Endpoint, expected bool) {
	t.Helper()
	for start := time.Now(); endpoint.GetResult().HasConfirmers != expected; time.Sleep(time.Millisecond) {
		if time.Since(start) > testTimeout {
			t.Fatalf("HasConfirmers is not %t after %v", expected, testTimeout)
		}
	}
}

// connectToEndpoint returns the other end of a new channel of endpoint.
func connectToEndpoint(t *testing.T, endpoint *Endpoint, isOutbound bool) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	otherEnd, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = otherEnd.Close() })
	socket, err := listener.Accept()
	testutil.RequireNoError(t, err)
	go endpoint.ServeChannel(t.Context(), peer.ConfirmationChannel{Node: "other", Zone: "y", IsOutbound: isOutbound, Key: testKey}, socket)
	testutil.RequireNoError(t, otherEnd.SetDeadline(time.Now().Add(testTimeout)))
	return otherEnd
}

func TestChannelConfirmsUntilItsKeyIsNoLongerPinned(t *testing.T) {
	var nodes []*pb.Node
	startNode := func(name string) (*Endpoint, *peer.Transport) {
		publicKey, key, err := ed25519.GenerateKey(nil)
		testutil.RequireNoError(t, err)
		endpoint := startEndpoint(t, name)
		transport, err := peer.New(peer.Options{
			Node: name, Zone: name, Key: key, ListenAddress: "127.0.0.1:0", ServeConfirmations: endpoint.ServeChannel,
		})
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = transport.Close() })
		nodes = append(nodes, &pb.Node{Name: name, Site: "site", PeerAddress: transport.GetAddress(), PeerKeys: [][]byte{publicKey}})
		return endpoint, transport
	}
	asking, askingTransport := startNode("x")
	_, confirmingTransport := startNode("y")
	askingTransport.SetNodes(nodes)
	confirmingTransport.SetNodes(nodes)
	ended := make(chan struct{}, 100)
	go askingTransport.RunConfirmationChannels(t.Context(), func(ctx context.Context, channel peer.ConfirmationChannel, socket net.Conn) {
		asking.ServeChannel(ctx, channel, socket)
		ended <- struct{}{}
	})
	waitForConfirmers(t, asking, true)
	answered := make(chan struct{})
	round := asking.JoinRoundAndNotify(func() { close(answered) })
	<-answered
	if result := asking.GetResult(); result.Round < round || result.Reply != testReply {
		t.Errorf("the result is %+v, expected round %d and %+v", result, round, testReply)
	}

	askingTransport.SetNodes([]*pb.Node{nodes[0], {Name: "y", Site: "site", PeerAddress: nodes[1].PeerAddress}})
	<-ended
	waitForConfirmers(t, asking, false)
}

func TestRequestInSeveralSegmentsIsAnswered(t *testing.T) {
	socket, messages := connectToEndpoint(t, startEndpoint(t, "x"), false), newCodec(testKey)
	for segment := range slices.Chunk(messages.encodeMessage(message{kind: kindRequest, nonce: 5}), 30) {
		_, err := socket.Write(segment)
		testutil.RequireNoError(t, err)
		time.Sleep(time.Millisecond)
	}
	var data [messageBytes]byte
	_, err := io.ReadFull(socket, data[:])
	testutil.RequireNoError(t, err)
	if reply, isAuthentic := messages.decodeMessage(&data); !isAuthentic || reply != (message{kindReply, 5, testReply}) {
		t.Errorf("the reply is %+v and authentic: %t, expected the nonce 5 and %+v", reply, isAuthentic, testReply)
	}
}

func TestChannelWithoutAValidReplyEndsAndConfirmsNothing(t *testing.T) {
	for name, encodeReply := range map[string]func(nonce uint64) []byte{
		"silence":     func(uint64) []byte { return nil },
		"another key": func(nonce uint64) []byte { return newCodec(nil).encodeMessage(message{kindReply, nonce, testReply}) },
		"a request": func(nonce uint64) []byte {
			return newCodec(testKey).encodeMessage(message{kindRequest, nonce, testReply})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			endpoint := startEndpoint(t, "x")
			socket := connectToEndpoint(t, endpoint, true)
			var data [messageBytes]byte
			_, err := io.ReadFull(socket, data[:])
			testutil.RequireNoError(t, err)
			request, _ := newCodec(testKey).decodeMessage(&data)
			_, err = socket.Write(encodeReply(request.nonce))
			testutil.RequireNoError(t, err)
			_, err = io.Copy(io.Discard, socket)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "result", endpoint.GetResult(), confirmation.Result{})
		})
	}
}

func FuzzChangedMessageIsNotAuthentic(f *testing.F) {
	f.Add(uint64(1), []byte{})
	f.Add(uint64(2), []byte{0, 0, 1})
	f.Fuzz(func(t *testing.T, nonce uint64, flippedBits []byte) {
		messages, sent := newCodec(testKey), message{kindReply, nonce, testReply}
		data := [messageBytes]byte(messages.encodeMessage(sent))
		for index := range min(len(flippedBits), messageBytes) {
			data[index] ^= flippedBits[index]
		}
		isUnchanged := bytes.Equal(data[:], messages.encodeMessage(sent))
		if received, isAuthentic := messages.decodeMessage(&data); isAuthentic != isUnchanged || isAuthentic && received != sent {
			t.Errorf("decoded %+v as authentic: %t, after sending %+v", received, isAuthentic, sent)
		}
	})
}
