package peer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/base/entropy"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

const (
	transferChunkSize = 64 << 10
	// transferReadTimeout ends a transfer whose source sends not even heartbeats.
	// It exceeds readTimeout because starting again costs more.
	transferReadTimeout = 2 * time.Second
	// transferStallTimeout ends a transfer whose ends are alive but move no data.
	transferStallTimeout = 30 * time.Second
)

// The first byte of a transfer's frame is its type. An empty frame is a heartbeat.
const (
	transferData byte = iota + 1
	transferEnd
	transferError  // followed by the error's text
	transferStripe // followed by the number of the stripe whose next frame has the next data
)

// OpenTransfer requests a transfer from a node. Reading fails with the source's
// error if ServeTransfer does, and when ctx ends or the transfer stalls. A newer
// transfer from the same node ends this one.
func (t *Transport) OpenTransfer(ctx context.Context, from string, request *wire.TransferRequest) (io.ReadCloser, error) {
	r := t.getRemote(from)
	if r == nil {
		return nil, fmt.Errorf("open transfer: node %q is unknown", from)
	}
	channel := wire.Hello_TRANSFER
	if request.GetLastAuditSequence() != 0 {
		channel = wire.Hello_AUDIT
	} else if request.GetIsStatus() {
		channel = wire.Hello_STATUS
	}
	transferID := entropy.Source{}.Uint64()
	c, err := t.dialRemote(ctx, r, &wire.Hello{Channel: channel, TransferRequest: request, TransferId: transferID})
	if err != nil {
		return nil, fmt.Errorf("open transfer from node %q: %w", from, err)
	}
	stripes := &stripeDialer{transport: t, remote: r, main: c, transferID: transferID}
	return &transferStream{
		decoder:      transferDecoder{reader: timeoutReader{c, transferReadTimeout}, stallTimeout: transferStallTimeout, stripes: stripes},
		connection:   c,
		stopWatching: context.AfterFunc(ctx, func() { c.cancel(context.Cause(ctx)) }),
	}, nil
}

type transferStream struct {
	decoder      transferDecoder
	connection   *connection
	stopWatching func() bool
}

func (s *transferStream) Read(buffer []byte) (int, error) {
	size, err := s.decoder.Read(buffer)
	s.decoder.stripes.countBytes(size)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("transfer from node %q: %w", s.connection.node, s.connection.explainError(err))
	}
	return size, err
}

func (s *transferStream) Close() error {
	s.stopWatching()
	s.connection.cancel(os.ErrClosed)
	return nil
}

// transferDecoder reads the data of a transfer's frames.
type transferDecoder struct {
	reader       io.Reader
	stallTimeout time.Duration
	// stripes is nil for a transfer that cannot have any.
	stripes *stripeDialer
	payload []byte
	unread  []byte // a suffix of payload
	err     error
}

func (d *transferDecoder) Read(buffer []byte) (int, error) {
	if len(d.unread) == 0 && d.err == nil {
		d.err = d.readData()
	}
	if d.err != nil {
		return 0, d.err
	}
	size := copy(buffer, d.unread)
	d.unread = d.unread[size:]
	return size, nil
}

func (d *transferDecoder) readData() (err error) {
	for start := time.Now(); time.Since(start) < d.stallTimeout; {
		if d.payload, err = frame.Read(d.reader, d.payload, 1+transferChunkSize); err != nil {
			return err
		}
		if len(d.payload) == 2 && d.payload[0] == transferStripe && d.stripes != nil {
			if d.payload, err = d.stripes.readFrame(int(d.payload[1]), d.payload); err != nil {
				return err
			}
		}
		if len(d.payload) == 0 {
			continue
		}
		switch frameType, body := d.payload[0], d.payload[1:]; {
		case frameType == transferData && len(body) > 0:
			d.unread = body
			return nil
		case frameType == transferEnd:
			return io.EOF
		case frameType == transferError:
			return fmt.Errorf("source reported: %s", body)
		default:
			return fmt.Errorf("%w: transfer frame of type %d with %d bytes", frame.ErrInvalid, frameType, len(body))
		}
	}
	return fmt.Errorf("no data for %v: %w", d.stallTimeout, os.ErrDeadlineExceeded)
}

func (t *Transport) serveTransfer(c *connection, hello *wire.Hello) error {
	encoder, key := &transferEncoder{connection: c}, transferKey{c.node, hello.TransferId}
	t.encodersByTransfer.Store(key, encoder)
	defer t.encodersByTransfer.CompareAndDelete(key, encoder)
	ctx, stopHeartbeats := context.WithCancel(c.ctx)
	t.receivers.Go(func() { sendHeartbeats(ctx, func() error { return encoder.writeFrame(nil, nil) }) })
	writer := bufio.NewWriterSize(encoder, transferChunkSize)
	err := t.options.ServeTransfer(writer, hello.TransferRequest)
	if err == nil {
		err = writer.Flush()
	}
	stopHeartbeats()
	if err != nil {
		t.options.Logger.Debug("transfer to peer failed", "peer", c.node, "error", err)
		text := []byte(err.Error())
		return encoder.writeFrame([]byte{transferError}, text[:min(len(text), transferChunkSize)])
	}
	return encoder.writeFrame([]byte{transferEnd}, nil)
}

// transferEncoder writes data as frames, between the heartbeats of another goroutine.
type transferEncoder struct {
	connection *connection
	mutex      sync.Mutex
	buffer     []byte
	// stripes has an element for each stripe that has connected, by its number.
	stripes [maxStripeCount]atomic.Pointer[transferEncoder]
	// chunkCount belongs to the goroutine that calls Write.
	chunkCount int
}

func (e *transferEncoder) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); offset += transferChunkSize {
		if err := e.writeChunk(data[offset:min(offset+transferChunkSize, len(data))]); err != nil {
			return offset, err
		}
	}
	return len(data), nil
}

func (e *transferEncoder) writeFrame(frameType, body []byte) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.buffer = frame.Append(e.buffer[:0], frameType, body)
	if err := e.connection.SetWriteDeadline(time.Now().Add(transferStallTimeout)); err != nil {
		return err
	}
	_, err := e.connection.Write(e.buffer)
	return err
}
