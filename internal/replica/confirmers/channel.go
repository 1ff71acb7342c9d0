package confirmers

import (
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/base/rawsocket"
	"polaris.example/grantd/internal/protocol/confirmation"
)

// channel is one connection of an Endpoint. Its methods need the Endpoint's mutex, unless confirmer is nil. Then only the loop calls them.
type channel struct {
	descriptor int
	codec      *codec
	// confirmer is nil if this end answers the requests.
	confirmer *confirmation.Confirmer
	// input starts with inputLength bytes of an incomplete message.
	input       [16 * messageBytes]byte
	inputLength int
	// receivedAt is the time of the last input, or of the channel's start. Only the loop changes it.
	receivedAt time.Duration
}

// sendMessage ends the channel if the socket is full, because the other end has then stopped reading long ago.
func (c *channel) sendMessage(m message) {
	if sentCount, _ := rawsocket.Send(c.descriptor, c.codec.encodeMessage(m)); sentCount < messageBytes {
		shutDownSocket(c.descriptor)
	}
}

// receiveMessages passes all messages that have arrived to handle. It returns false if the channel has ended or is corrupt.
func (c *channel) receiveMessages(expectedKind messageKind, handle func(message)) (isOpen bool) {
	for isFull := true; isFull; {
		byteCount, err := rawsocket.Receive(c.descriptor, c.input[c.inputLength:])
		if byteCount <= 0 {
			return errors.Is(err, unix.EAGAIN)
		}
		input := c.input[:c.inputLength+byteCount]
		for isFull = len(input) == len(c.input); len(input) >= messageBytes; input = input[messageBytes:] {
			m, isAuthentic := c.codec.decodeMessage((*[messageBytes]byte)(input))
			if !isAuthentic || m.kind != expectedKind {
				return false
			}
			handle(m)
		}
		c.inputLength = copy(c.input[:], input)
	}
	return true
}

// shutDownSocket ends a connection for every process that has its socket.
func shutDownSocket(descriptor int) {
	_ = unix.Shutdown(descriptor, unix.SHUT_RDWR) // It fails only if the connection has ended.
}

// LendSocket closes socket, and lets borrow duplicate its descriptor, also into another process. Unless
// borrow fails, it returns once the connection has ended. The end of ctx ends the connection for the borrower too.
func LendSocket(ctx context.Context, socket net.Conn, borrow func(descriptor int) error) {
	// Go's poller would otherwise wake up for each message.
	descriptor, err := rawsocket.DetachDescriptor(socket)
	if err != nil {
		return
	}
	defer unix.Close(descriptor)
	if borrow(descriptor) != nil {
		return
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
			_, err = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, -1)
		}
	}()
	select {
	case <-ctx.Done():
	case <-ended:
	}
	shutDownSocket(descriptor)
	<-ended
}
