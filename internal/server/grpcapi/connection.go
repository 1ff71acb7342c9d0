package grpcapi

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"math/bits"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/eventloop"
	"polaris.example/grantd/internal/wire"
)

const (
	// readCost is the estimated processor time that one read causes outside any step. A unary call takes four reads.
	readCost = 4 * time.Microsecond
	// pacingCost is how much the reader causes between two waits: about 16 calls, or 100 KiB.
	pacingCost = 256 * time.Microsecond
	// pacingTimeout is the longest that a connection stays unread, unless many others reach it too.
	pacingTimeout = time.Second
)

// connectionCredentials makes each connection, whose handshake is already complete, its own AuthInfo.
type connectionCredentials struct {
	credentials.TransportCredentials
}

func (connectionCredentials) ServerHandshake(stream net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return stream, stream.(*connection), nil
}

// addLibraryConnection passes stream to grpc-go, and discards its first frames of hiddenFrameTypes.
func (s *Server) addLibraryConnection(stream *eventloop.ResumedStream, hiddenFrameTypes []http2.FrameType) {
	result := &connection{
		Conn: stream, reader: stream, socket: authn.GetConnection(stream.Conn), class: admission.Check, hiddenFrameTypes: hiddenFrameTypes,
	}
	result.streams.streams, result.streams.input.skippedBytes = map[uint32]*openStream{}, len(http2.ClientPreface)
	// crypto/tls buffers a record. Without it, each of gRPC's four reads per call would be a system call.
	if stream.Conn == net.Conn(result.socket) {
		result.reader = bufio.NewReader(stream)
	}
	result.lifetime, result.cancel = context.WithCancel(context.Background())
	result.paceInput = func(subject string, class admission.Class) {
		input := admission.Input{Subject: subject, Class: class, Rank: result.socket.GetRank(), Cost: pacingCost, Timeout: pacingTimeout}
		s.pacer.waitForTurn(result.lifetime, input)
	}
	result.streams.watchTransfers(func() { _ = result.socket.Close() })
	s.connections.AddConnection(result)
}

// connection paces gRPC's reader, and is the AuthInfo of its calls.
//
// gRPC starts a goroutine for each call as fast as it can read them, so a flood of
// calls would fill the run queues. Pacing the reader leaves the excess in the socket.
type connection struct {
	net.Conn
	reader    io.Reader
	socket    *authn.Connection
	paceInput func(subject string, class admission.Class)
	lifetime  context.Context
	cancel    context.CancelFunc

	streams          openStreams
	checkStreamCount atomic.Int32
	// lastCaller made the latest unary call. classSet has a bit for each class that was called since the reader last waited.
	lastCaller atomic.Pointer[wire.Caller]
	classSet   atomic.Uint32
	// class and unpacedCost belong to the reader.
	class       admission.Class
	unpacedCost time.Duration
	// hiddenFrameTypes belongs to the writer.
	hiddenFrameTypes []http2.FrameType
}

func getConnection(ctx context.Context) *connection {
	client, _ := peer.FromContext(ctx)
	return client.AuthInfo.(*connection)
}

func getCredentials(ctx context.Context) authn.Credentials {
	return getConnection(ctx).getCredentials(ctx)
}

func (c *connection) getCredentials(ctx context.Context) authn.Credentials {
	result := authn.Credentials{Connection: c.socket}
	if c.socket.AcceptsTokens() {
		if values := metadata.ValueFromIncomingContext(ctx, "authorization"); len(values) > 0 {
			result.Authorization = values[0]
		}
	}
	return result
}

func (c *connection) observeCall(caller *wire.Caller, class admission.Class) {
	c.lastCaller.Store(caller)
	c.classSet.Or(1 << class)
}

func (*connection) AuthType() string { return "grantd" }

func (c *connection) Close() error {
	c.cancel()
	c.streams.closeAllStreams()
	return c.Conn.Close()
}

func (c *connection) Write(frames []byte) (int, error) {
	visible := c.removeHiddenFrames(frames)
	c.streams.startWrite()
	defer c.streams.finishWrite(visible)
	byteCount, err := c.Conn.Write(visible)
	return len(frames) - len(visible) + byteCount, err
}

// removeHiddenFrames relies on gRPC's buffer, which splits none of the small frames that it sends first.
// Those of a shutdown can come between the hidden ones.
func (c *connection) removeHiddenFrames(frames []byte) (visible []byte) {
	for len(c.hiddenFrameTypes) > 0 && len(frames) > 0 {
		frameSize := getFrameSize(frames)
		if http2.FrameType(frames[3]) == c.hiddenFrameTypes[0] {
			c.hiddenFrameTypes = c.hiddenFrameTypes[1:]
		} else {
			visible = append(visible, frames[:frameSize]...)
		}
		frames = frames[frameSize:]
	}
	if visible == nil {
		return frames
	}
	return append(visible, frames...)
}

func (c *connection) Read(buffer []byte) (int, error) {
	if c.unpacedCost >= pacingCost {
		if classSet := c.classSet.Swap(0); classSet != 0 {
			c.class = admission.Class(bits.TrailingZeros32(classSet))
		}
		c.paceInput(cmp.Or(c.lastCaller.Load().GetSubject(), c.socket.GetSubject()), c.class)
		c.unpacedCost = 0
	}
	if err := c.streams.waitForCapacity(c.lifetime); err != nil {
		return 0, err
	}
	byteCount, err := c.reader.Read(buffer)
	c.unpacedCost += readCost + time.Duration(byteCount)*admission.ByteCost
	c.streams.observeInput(buffer[:byteCount])
	return byteCount, err
}
