package witness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/continuity"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/wire"
)

const (
	// PollInterval is the time between two requests for an observation.
	PollInterval = 100 * time.Millisecond
	// redialInterval is short because a replica that crashes before it has marked a
	// restarted witness's page must rejoin the cluster.
	redialInterval = 20 * time.Millisecond
)

var errClientClosed = errors.New("the witness client is closed")

// counterView joins the counters of successive witness boots into one. It is immutable.
type counterView struct {
	// page is nil while no witness is connected. The counter is then holdover.
	page     *page
	offset   time.Duration
	holdover clock.LinearClock
	// runTimeOffset joins the run times in the same way as offset.
	runTimeOffset time.Duration
}

func (v *counterView) getValue(rawTime time.Duration) time.Duration {
	if v.page == nil {
		return v.holdover.GetValue(rawTime)
	}
	return v.offset + v.page.readCounter(rawTime)
}

// Client is a replica's connection to its witness. It is safe for concurrent use, except
// that Attach must return before Run starts.
type Client struct {
	socketPath string
	host       *hostclock.Clock
	generation *hostclock.GenerationGuard
	logger     *slog.Logger
	counter    atomic.Pointer[counterView]
	// probeRound and probeSequence are the latest arguments of RequestProbe, which also signals probeRequests.
	probeRound    atomic.Uint64
	probeSequence atomic.Uint64
	probeRequests chan struct{}

	// mutex guards the fields below and writes to counter.
	mutex sync.Mutex
	// page is the last page attached, which lock protects; nil before Attach and after Close.
	page *page
	lock pageLock
	// mark is the latest mark, and equals page's. It is nil until one is read or written.
	mark     []byte
	isClosed bool
	// pageView is the latest counterView of page.
	pageView *counterView
	// links is the latest argument of WriteLinks.
	links          []byte
	linksWrittenAt continuity.Sample
}

// NewClient returns a Client that is not attached. generation may be nil.
func NewClient(socketPath string, host *hostclock.Clock, generation *hostclock.GenerationGuard, logger *slog.Logger) *Client {
	result := &Client{socketPath: socketPath, host: host, generation: generation, logger: cmp.Or(logger, slog.Default())}
	result.probeRequests = make(chan struct{}, 1)
	result.counter.Store(&counterView{holdover: NewHoldoverCounter(0, hostclock.GetRawTime())})
	return result
}

// ReadClocks reads both timebases. It takes no lock and does not allocate.
func (c *Client) ReadClocks() clock.Reading {
	counter := c.counter.Load()
	bootTime, rawTime := c.host.ReadClocks()
	// Every answer to a check or a read depends on a reading that follows its arrival.
	c.CheckGeneration()
	return clock.Reading{Host: bootTime, Counter: counter.getValue(rawTime)}
}

// GetBoot returns the boot of the witness whose page is attached.
func (c *Client) GetBoot() clock.WitnessBoot {
	counter := c.counter.Load()
	if counter.page == nil {
		return clock.WitnessBoot{}
	}
	previousID, counterLag := counter.page.readPreviousBoot()
	return clock.WitnessBoot{
		ID: counter.page.bootID, CounterOffset: counter.offset, PreviousID: previousID, PreviousCounterOffset: counter.offset + counterLag,
	}
}

// CheckGeneration ends the process if its memory was restored from a snapshot. The replica calls it before each message.
func (c *Client) CheckGeneration() { c.generation.CheckGeneration() }

// Attach waits for the witness, locks its page, and returns the stored mark, or nil if it
// is blank. It returns ErrLocked if another Client holds the page.
func (c *Client) Attach(ctx context.Context) ([]byte, error) {
	witness, _, err := c.waitForWitness(ctx, true)
	if err != nil {
		return nil, err
	}
	witness.closeConnection()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.mark), nil
}

// RequestProbe makes Run ask for an observation at once, and never blocks. That observation and all later
// ones have at least round and sequence as clock.Poll.Round and clock.Poll.Sequence.
func (c *Client) RequestProbe(round, sequence uint64) {
	c.probeRound.Store(round)
	c.probeSequence.Store(sequence)
	select {
	case c.probeRequests <- struct{}{}:
	default:
	}
}

// Run passes an observation to deliver every PollInterval and for each probe, until ctx ends or the Client is
// closed. It attaches again when the witness restarts.
func (c *Client) Run(ctx context.Context, deliver func(clock.Poll)) {
	for {
		witness, bootID, err := c.waitForWitness(ctx, false)
		if err != nil {
			return
		}
		err = c.pollWitness(ctx, witness, bootID, deliver)
		witness.closeConnection()
		if ctx.Err() != nil || errors.Is(err, errClientClosed) {
			return
		}
		c.logger.Warn("lost the connection to the witness", "error", err)
		if wait.Sleep(ctx, redialInterval) != nil {
			return
		}
	}
}

// waitForWitness returns a connection to a witness whose page is attached, and its boot ID.
func (c *Client) waitForWitness(ctx context.Context, failIfLocked bool) (*connection, uint64, error) {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		witness, err := dialWitness(ctx, c.socketPath)
		if err == nil {
			var bootID uint64
			if bootID, err = c.attachPage(witness); err == nil {
				return witness, bootID, nil
			}
			witness.closeConnection()
		}
		if errors.Is(err, errClientClosed) || (failIfLocked && errors.Is(err, ErrLocked)) {
			return nil, 0, err
		}
		if isFirstAttempt {
			c.startHoldover()
			c.logger.Info("waiting for the witness", "socket", c.socketPath, "error", err)
		}
		if cause := wait.Sleep(ctx, redialInterval); cause != nil {
			return nil, 0, fmt.Errorf("wait for the witness: %w (last error: %w)", cause, err)
		}
	}
}

// attachPage makes the page of witness the current one, and returns its boot ID.
func (c *Client) attachPage(witness *connection) (uint64, error) {
	file, err := witness.requestPage()
	if err != nil {
		return 0, err
	}
	defer file.Close()
	next, err := openPage(file)
	if err != nil {
		return 0, err
	}
	// A restored replica must not hand its mark to a witness that started after the restore.
	c.CheckGeneration()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return 0, errClientClosed
	}
	if c.page == nil || c.page.bootID != next.bootID {
		lock, err := lockPage(file)
		if err != nil {
			return 0, err
		}
		previousView := c.pageView
		c.switchCounter(next)
		if c.page != nil {
			next.writePreviousBoot(c.page.bootID, previousView.offset-c.pageView.offset)
		}
		if c.links != nil {
			c.storeLinks(next)
		}
		if c.page == nil && c.mark == nil {
			c.mark = next.readMark()
		} else {
			next.writeMark(c.mark)
		}
		if c.page != nil {
			// The old page gets no more marks, so it must never again prove a disk current.
			c.page.writeMark(nil)
			c.lock.releaseLock()
		}
		c.page, c.lock = next, lock
	}
	c.switchCounter(c.page)
	return next.bootID, nil
}

// switchCounter continues the counter on next, or in holdover if next is nil. It requires c.mutex.
func (c *Client) switchCounter(next *page) {
	rawTime := hostclock.GetRawTime()
	value := c.counter.Load().getValue(rawTime)
	view := &counterView{page: next, holdover: NewHoldoverCounter(value, rawTime)}
	view.offset = value - view.getValue(rawTime)
	view.runTimeOffset = c.GetRunTime() - view.getRunTime()
	c.counter.Store(view)
	if next != nil {
		c.pageView = view
	}
}

func (c *Client) startHoldover() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.switchCounter(nil)
}

// pollWitness returns when the connection fails, ctx ends or the Client is closed.
func (c *Client) pollWitness(ctx context.Context, witness *connection, bootID uint64, deliver func(clock.Poll)) error {
	timer := time.NewTimer(PollInterval)
	defer timer.Stop()
	for isProbe := false; c.counter.Load().page != nil; { // Only Close detaches the page during this loop.
		poll := clock.Poll{BootID: bootID, Round: c.probeRound.Load(), Sequence: c.probeSequence.Load(), IsProbe: isProbe}
		// The nonce is drawn after the round is read, so that the witness cannot have answered it before that round.
		poll.Nonce, poll.SentAt = readRandomBytes(nonceLength), c.ReadClocks()
		response, _, err := witness.sendRequest(&wire.WitnessRequest{Body: &wire.WitnessRequest_Nonce{Nonce: poll.Nonce}})
		poll.ReceivedAt, poll.Observation = c.ReadClocks(), response.GetObservation()
		// A timeout means that either process was paused. The witness and its counter still exist.
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if poll.Observation != nil {
			deliver(poll)
		}
		if !isProbe {
			timer.Reset(PollInterval)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-timer.C:
			isProbe = false
		case <-c.probeRequests:
			isProbe = true
		}
	}
	return errClientClosed
}

// WriteMark replaces the disk mark; a crash leaves either the old or the new one. While the
// witness is unreachable it writes to the last page, which is correct whether or not that
// witness still runs. If Attach timed out, Run writes the mark to the first page that it
// attaches. WriteMark panics if mark is longer than MaxMarkLength or the Client is closed,
// since the caller is about to rely on the mark.
func (c *Client) WriteMark(mark []byte) {
	if len(mark) > MaxMarkLength {
		panic(fmt.Sprintf("witness: mark has %d bytes, the limit is %d", len(mark), MaxMarkLength))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		panic("witness: WriteMark after Close")
	}
	c.mark = append(c.mark[:0], mark...)
	if c.page != nil {
		c.page.writeMark(mark)
	}
}

// Close unlocks the page. The mark stays on the page.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.page != nil {
		c.lock.releaseLock()
	}
	c.page, c.isClosed = nil, true
	c.switchCounter(nil)
}
