package peer

import (
	"context"
	"fmt"
	"io"
	"time"

	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

// Linux lets one TCP connection have at most 4 MiB in flight by default, and a process without privileges cannot raise that.
// A large transfer over a long round trip therefore divides its data among further connections, its stripes.
// Its main connection then says which stripe has the next chunk.
const (
	// roundTripPerStripe yields at least 100 MB/s.
	roundTripPerStripe = 25 * time.Millisecond
	maxStripeCount     = 12
	// minStripedSize is how much a transfer carries before the receiver dials its stripes.
	minStripedSize = 8 << 20
)

type transferKey struct {
	node       string
	transferID uint64
}

// stripeDialer is the receiver's side. It belongs to the goroutine that reads the transfer.
type stripeDialer struct {
	transport  *Transport
	remote     *remote
	main       *connection
	transferID uint64

	receivedSize int
	// waitForStripes has a function for each dialed stripe, which returns the result of that dial.
	waitForStripes []func() (*connection, error)
}

// countBytes takes the size of each read. A stripe that cannot connect is left unused by the source.
func (d *stripeDialer) countBytes(size int) {
	d.receivedSize += size
	if d.receivedSize < minStripedSize || d.waitForStripes != nil || d.main.roundTrip <= roundTripPerStripe {
		return
	}
	for number := range min(1+uint32(d.main.roundTrip/roundTripPerStripe), maxStripeCount) {
		var stripe *connection
		var err error
		dialed := make(chan struct{})
		d.waitForStripes = append(d.waitForStripes, func() (*connection, error) {
			<-dialed
			return stripe, err
		})
		go func() {
			defer close(dialed)
			hello := &wire.Hello{Channel: wire.Hello_TRANSFER_STRIPE, TransferId: d.transferID, StripeNumber: number}
			if stripe, err = d.transport.dialRemote(d.main.ctx, d.remote, hello); err != nil {
				return
			}
			context.AfterFunc(d.main.ctx, func() { stripe.cancel(context.Cause(d.main.ctx)) })
			err = frame.Write(stripe, nil)
		}()
	}
}

func (d *stripeDialer) readFrame(number int, buffer []byte) ([]byte, error) {
	if number >= len(d.waitForStripes) {
		return nil, fmt.Errorf("%w: stripe %d of %d", frame.ErrInvalid, number, len(d.waitForStripes))
	}
	stripe, err := d.waitForStripes[number]()
	if err != nil {
		return nil, err
	}
	return frame.Read(timeoutReader{stripe, transferReadTimeout}, buffer, 1+transferChunkSize)
}

// serveStripe adds c to its transfer, once an empty frame has shown that the receiver completed the handshake.
// It returns when that transfer ends.
func (t *Transport) serveStripe(c *connection, hello *wire.Hello) error {
	if _, err := frame.Read(timeoutReader{c, handshakeTimeout}, nil, 0); err != nil {
		return err
	}
	found, isRunning := t.encodersByTransfer.Load(transferKey{c.node, hello.TransferId})
	if !isRunning || !found.(*transferEncoder).stripes[hello.StripeNumber].CompareAndSwap(nil, &transferEncoder{connection: c}) {
		return io.ErrClosedPipe
	}
	// A close sends what is still buffered, because the receiver has written nothing that is unread.
	select {
	case <-found.(*transferEncoder).connection.ctx.Done():
	case <-c.ctx.Done():
	}
	return nil
}

// writeChunk uses the connected stripes in turn, and the main connection while there is none.
func (e *transferEncoder) writeChunk(chunk []byte) error {
	for range maxStripeCount {
		number := e.chunkCount % maxStripeCount
		e.chunkCount++
		if stripe := e.stripes[number].Load(); stripe != nil {
			// The data goes first, so that a receiver that waits for the stripe waits only for the network.
			if err := stripe.writeFrame([]byte{transferData}, chunk); err != nil {
				return err
			}
			return e.writeFrame([]byte{transferStripe, byte(number)}, nil)
		}
	}
	return e.writeFrame([]byte{transferData}, chunk)
}
