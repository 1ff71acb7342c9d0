package witness

import (
	"context"
	"crypto/ed25519"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/base/rawsocket"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/replica/hostclock"
)

// RunCounter is Run for the machine of an agent, which needs only the counter. No node trusts its key.
func RunCounter(ctx context.Context, options Options) error {
	options.Key, options.Source = ed25519.NewKeyFromSeed(readRandomBytes(ed25519.SeedSize)), clock.SourceKernel
	return Run(ctx, options)
}

// CounterReader gives an agent its two timebases. Unlike a Client it neither locks nor
// marks the page, so any number can share a witness. It is safe for concurrent use.
type CounterReader struct {
	socketPath string
	host       *hostclock.Clock
	// page is nil while no witness is attached.
	page atomic.Pointer[page]
}

// NewCounterReader returns a CounterReader that is not attached.
func NewCounterReader(socketPath string, host *hostclock.Clock) *CounterReader {
	return &CounterReader{socketPath: socketPath, host: host}
}

// ReadClocks takes no lock and does not allocate. The counter is 0 without a witness, and
// jumps with each boot of one. Both show as a disagreement between the timebases.
func (r *CounterReader) ReadClocks() clock.Reading {
	attached := r.page.Load()
	bootTime, rawTime := r.host.ReadClocks()
	if attached == nil {
		return clock.Reading{Host: bootTime}
	}
	return clock.Reading{Host: bootTime, Counter: attached.readCounter(rawTime)}
}

// Attach maps the witness's page. The caller must then call waitForExit, which detaches it when the witness exits or ctx ends.
func (r *CounterReader) Attach(ctx context.Context) (waitForExit func() error, err error) {
	witness, err := dialWitness(ctx, r.socketPath)
	if err != nil {
		return nil, err
	}
	attached, err := requestMappedPage(witness)
	if err != nil {
		witness.closeConnection()
		return nil, err
	}
	r.page.Store(attached)
	return func() error {
		defer witness.closeConnection()
		defer r.page.Store(nil)
		_, _, err := rawsocket.ReceivePacket(witness.socket, witness.buffer[:])
		return err
	}, nil
}

func requestMappedPage(witness *connection) (*page, error) {
	file, err := witness.requestPage()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := witness.socket.SetDeadline(time.Time{}); err != nil {
		return nil, err
	}
	return openPage(file)
}
