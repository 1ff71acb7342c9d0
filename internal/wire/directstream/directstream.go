// Package directstream carries the messages of CheckStream on a TLS connection of
// their own, without HTTP/2. The SDK and a replica select it by ALPN on the gRPC port.
//
// grpc-go passes each message through three goroutines on either side. Here the
// goroutine that has a message writes it, and the one that reads a message handles
// it. journal/decisions/direct-stream.md has the measurements.
//
// The payload of each frame is a kind byte and a body. The client sends the value of
// its Authorization header, which may be empty, and then CheckStreamRequests. The
// replica sends CheckStreamResponses, and an Error if it ends the stream.
package directstream

import (
	"errors"
	"fmt"
	"io"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire/frame"
)

// Protocol is the ALPN name. An incompatible change needs a new one.
const Protocol = "grantd-check/1"

// FeedProtocol has the same frames. After the authorization, an agent sends a
// wire.FeedRequest and then FeedHeartbeats, and the replica sends FeedUpdates.
const FeedProtocol = "grantd-feed/1"

// ErrFeedMoved is the error of a read from a feed that its client has closed, to spread the feeds over the site's replicas again.
var ErrFeedMoved = errors.New("the feed moves to another replica of the site, to spread the load")

const (
	kindMessage byte = iota
	kindError
)

// maxRetainedSize keeps one large message from pinning its buffer for the life of a connection.
const maxRetainedSize = 256 << 10

// Stream frames the messages of one connection. One goroutine may send while another receives.
type Stream struct {
	// AdmitSize, if set, gets the size of each received frame before it is read. Its error is that of ReceiveMessage.
	AdmitSize func(size int) error

	connection              io.ReadWriter
	readBuffer, writeBuffer []byte
}

// New returns a Stream on connection, which the caller closes.
func New(connection io.ReadWriter) *Stream { return &Stream{connection: connection} }

// SendMessage writes message with one Write, and blocks while the socket is full.
func (s *Stream) SendMessage(message []byte) error { return s.sendFrame(kindMessage, message) }

// SendError makes the other side's ReceiveMessage return failure.
func (s *Stream) SendError(failure *apierror.Error) error {
	body, err := failure.ToProto().MarshalVT()
	if err != nil {
		return err
	}
	return s.sendFrame(kindError, body)
}

func (s *Stream) sendFrame(kind byte, body []byte) error {
	buffer := frame.Append(s.writeBuffer[:0], []byte{kind}, body)
	s.writeBuffer = retainBuffer(buffer)
	_, err := s.connection.Write(buffer)
	return err
}

// ReceiveMessage returns the next message, which is valid until the next call. The
// error wraps frame.ErrInvalid for a message above maxSize bytes or a malformed frame.
func (s *Stream) ReceiveMessage(maxSize int) ([]byte, error) {
	payload, err := frame.ReadAdmitted(s.connection, s.readBuffer, 1+maxSize, s.AdmitSize)
	if err != nil {
		return nil, err
	}
	s.readBuffer = retainBuffer(payload)
	return ParsePayload(payload)
}

// AppendMessage appends the frame that SendMessage would write.
func AppendMessage(buffer, message []byte) []byte {
	return frame.Append(buffer, []byte{kindMessage}, message)
}

// ParsePayload returns the message in the payload of a frame, or the error that it holds.
func ParsePayload(payload []byte) ([]byte, error) {
	failure := &pb.Error{}
	switch {
	case len(payload) > 0 && payload[0] == kindMessage:
		return payload[1:], nil
	case len(payload) > 0 && payload[0] == kindError && failure.UnmarshalVT(payload[1:]) == nil:
		return nil, apierror.FromProto(failure)
	default:
		return nil, fmt.Errorf("%w: the payload of %d bytes is neither a message nor an error", frame.ErrInvalid, len(payload))
	}
}

func retainBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedSize {
		return nil
	}
	return buffer
}
