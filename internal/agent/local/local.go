// Package local runs a mirror.Mirror on real clocks and sockets. It serves both the agent
// process and package localcheck.
package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/protocol/mirror"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/state/feed"
)

const (
	witnessRetryInterval  = 100 * time.Millisecond
	readinessPollInterval = 10 * time.Millisecond
)

// Options configures a Decider.
type Options struct {
	// Scope is resource patterns.
	Scope         []string
	WitnessSocket string
	// DialFeed is that of a client.Client.
	DialFeed func(ctx context.Context, failedAddress string) (connection net.Conn, address string, err error)
	// HostClock, ObserveDelay and Logger may be nil.
	HostClock *hostclock.Clock
	// ObserveDelay receives mirror.Status.Delay of each sublease.
	ObserveDelay func(time.Duration)
	Logger       *slog.Logger
}

// Decider keeps a copy of a scope current, and answers checks from it. It is safe for concurrent use.
type Decider struct {
	options Options
	clocks  *witness.CounterReader

	// mutex is the mirror's thread.
	mutex  sync.Mutex
	mirror *mirror.Mirror
	// stream is nil between two parents.
	stream *parentStream
	// streamError ended the last stream, if no parent with a lease has answered since.
	streamError, witnessError  error
	streamCount, snapshotCount uint64

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Start returns a Decider that connects in the background. It fails only for invalid options.
func Start(options Options) (*Decider, error) {
	scope, failure := feed.ParseScope(options.Scope)
	if failure != nil {
		return nil, failure
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	d := &Decider{options: options, clocks: witness.NewCounterReader(options.WitnessSocket, cmp.Or(options.HostClock, hostclock.New()))}
	d.mirror = mirror.New(scope, d.clocks.ReadClocks)
	ctx, cancel := context.WithCancel(context.Background())
	d.cancel = cancel
	d.goroutines.Go(func() { d.followWitness(ctx) })
	return d, nil
}

// Close ends the stream. No check is answered afterwards.
func (d *Decider) Close() {
	d.cancel()
	d.goroutines.Wait()
}

// followWitness runs the mirror while a witness is attached. Without one it could use no sublease, so it requests none.
func (d *Decider) followWitness(ctx context.Context) {
	for ok := true; ok; ok = wait.Sleep(ctx, witnessRetryInterval) == nil {
		waitForExit, err := d.clocks.Attach(ctx)
		d.setWitnessError(err)
		if err != nil {
			continue
		}
		attachedContext, cancel := context.WithCancel(ctx)
		var attached sync.WaitGroup
		attached.Go(func() { d.runTicker(attachedContext) })
		attached.Go(func() { d.followParents(attachedContext) })
		_ = waitForExit() // The next Attach reports a witness that stays away.
		cancel()
		attached.Wait()
	}
}

func (d *Decider) setWitnessError(err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err != nil && d.witnessError == nil {
		d.options.Logger.Warn("forwarding all checks until the witness runs", "socket", d.options.WitnessSocket, "error", err)
	}
	d.witnessError = err
}

// DecideQueries is mirror.Mirror.DecideQueries.
func (d *Decider) DecideQueries(queries []model.Query, decisions []model.Decision, causes []mirror.Cause) freshness.Proof {
	return d.mirror.DecideQueries(queries, decisions, causes)
}

// Status describes a Decider.
type Status struct {
	mirror.Status
	// Parent is the address of the replica that feeds it, or "".
	Parent string
	// Err is nil while checks are answered locally, and otherwise says why not.
	Err error
	// The numbers of streams opened and of snapshots started.
	StreamCount, SnapshotCount uint64
}

// GetStatus returns the present state.
func (d *Decider) GetStatus() Status {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	status := Status{Status: d.mirror.GetStatus(), StreamCount: d.streamCount, SnapshotCount: d.snapshotCount}
	if d.stream != nil {
		status.Parent = d.stream.address
	}
	switch {
	case status.Cause == mirror.CauseNone:
	case d.witnessError != nil:
		status.Err = fmt.Errorf("no local answers without a witness: %w", d.witnessError)
	case d.streamError != nil:
		status.Err = fmt.Errorf("no local answers without a parent: %w", d.streamError)
	default:
		status.Err = fmt.Errorf("no local answers: %s", status.Cause)
	}
	return status
}

// WaitUntilReady returns once checks are answered locally. It returns a refusal of the credential or the settings at once.
func (d *Decider) WaitUntilReady(ctx context.Context) error {
	for {
		d.mirror.KeepActive()
		err := d.GetStatus().Err
		if err == nil || isRefusal(err) {
			return err
		}
		if cause := wait.Sleep(ctx, readinessPollInterval); cause != nil {
			return errors.Join(err, cause)
		}
	}
}
