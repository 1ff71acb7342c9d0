// Package confirmers exchanges confirmations with the other replicas of a site. The replica and its check process each have one Endpoint.
//
// Package peer opens the connections. The thread that holds a check writes the request itself, and an event
// loop reads each message, so a confirmation passes through no goroutine and no second process on either machine.
package confirmers

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/entropy"
	"polaris.example/grantd/internal/protocol/confirmation"
	"polaris.example/grantd/internal/replica/peer"
	"polaris.example/grantd/internal/replica/waiters"
)

// silenceTimeout ends a channel without input, because TCP takes seconds to recover from a partition.
const silenceTimeout = 10 * confirmation.ProbeInterval

// Loop is an event loop. eventloop.Group documents the methods.
type Loop interface {
	WatchDescriptor(descriptor int, onEvent func(hasEnded bool) (isOpen bool), onEnd func())
	ShareFirstThread()
}

// Options configures an Endpoint.
type Options struct {
	// Zone and ConfirmerCount are the node's settings. Unless both are set, the Endpoint only answers.
	Zone           string
	ConfirmerCount int
	// Waiters holds the calls that the Endpoint has confirmed.
	Waiters *waiters.Set
	// ConfirmRequest is check.Checker.ConfirmRequest.
	ConfirmRequest func() confirmation.Reply
	Loop           Loop
}

// Endpoint has the confirmation channels of one process. It is safe for concurrent use.
type Endpoint struct {
	options   Options
	startedAt time.Time

	mutex sync.Mutex
	// asker is nil if the Endpoint only answers.
	asker    *confirmation.Asker
	channels map[*channel]struct{}
	outbound requestSender
	// result is the last one that Waiters has received.
	result confirmation.Result
	// onAnswered is started once result reaches the first of watchedRounds, which ascend.
	watchedRounds []uint64
	onAnswered    func()
	// timer is a timerfd that expires at timerDeadline, or -1 once the loop has stopped. A timer of Go would wake a second thread.
	timer         int
	timerDeadline time.Duration
}

// requestSender implements confirmation.Sender.
type requestSender map[*confirmation.Confirmer]*channel

func (requestSender) DrawNonce() uint64 { return entropy.Source{}.Uint64() }

func (s requestSender) SendRequest(to *confirmation.Confirmer, nonce uint64) {
	s[to].sendMessage(message{kind: kindRequest, nonce: nonce})
}

// Start returns an Endpoint without channels, which runs until options.Loop stops.
func Start(options Options) (*Endpoint, error) {
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("timerfd_create: %w", err)
	}
	e := &Endpoint{options: options, startedAt: time.Now(), channels: map[*channel]struct{}{}, outbound: requestSender{}, timer: timer}
	e.flushRequests(0)
	if options.ConfirmerCount > 0 && options.Zone != "" {
		e.asker = confirmation.NewAsker(options.Zone, options.ConfirmerCount, e.outbound)
		options.Waiters.UseConfirmers(e.joinRound)
		options.Loop.ShareFirstThread()
	}
	options.Loop.WatchDescriptor(timer, e.handleTimer, e.closeTimer)
	return e, nil
}

func (e *Endpoint) readClock() time.Duration { return time.Since(e.startedAt) }

// ServeChannel implements peer.ServeConfirmations.
func (e *Endpoint) ServeChannel(ctx context.Context, described peer.ConfirmationChannel, socket net.Conn) {
	LendSocket(ctx, socket, func(descriptor int) error {
		duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		if err == nil {
			e.AddChannel(described, duplicate)
		}
		return err
	})
}

// AddChannel takes over descriptor, which is a socket from LendSocket.
func (e *Endpoint) AddChannel(described peer.ConfirmationChannel, descriptor int) {
	c := &channel{descriptor: descriptor, codec: newCodec(described.Key), receivedAt: e.readClock()}
	handleInput := e.answerRequests
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.channels[c] = struct{}{}
	if described.IsOutbound {
		c.confirmer, handleInput = e.asker.AddConfirmer(described.Node, described.Zone), e.receiveReplies
		e.outbound[c.confirmer] = c
		e.flushRequests(c.receivedAt)
	}
	e.options.Loop.WatchDescriptor(descriptor, func(hasEnded bool) bool { return !hasEnded && handleInput(c) }, func() { e.removeChannel(c) })
}

func (e *Endpoint) removeChannel(c *channel) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.channels, c)
	if c.confirmer != nil {
		delete(e.outbound, c.confirmer)
		e.asker.RemoveConfirmer(c.confirmer)
		e.flushRequests(e.readClock())
	}
	shutDownSocket(c.descriptor)
	_ = unix.Close(c.descriptor) // The descriptor is released in any case.
}

// answerRequests answers only the latest request that has arrived, because that reply serves the earlier rounds too.
func (e *Endpoint) answerRequests(c *channel) (isOpen bool) {
	var latest message
	if isOpen = c.receiveMessages(kindRequest, func(request message) { latest = request }); isOpen && latest.kind == kindRequest {
		c.sendMessage(message{kind: kindReply, nonce: latest.nonce, reply: e.options.ConfirmRequest()})
		c.receivedAt = e.readClock()
	}
	return isOpen
}

func (e *Endpoint) receiveReplies(c *channel) (isOpen bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	c.receivedAt = e.readClock()
	isOpen = c.receiveMessages(kindReply, func(m message) { e.asker.HandleReply(c.receivedAt, c.confirmer, m.nonce, m.reply) })
	e.flushRequests(c.receivedAt)
	return isOpen
}

func (e *Endpoint) joinRound() uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	round := e.asker.JoinRound()
	e.flushRequests(e.readClock())
	return round
}

// JoinRoundAndNotify returns the first round that can serve a write which has arrived, and runs onAnswered in a goroutine after its reply.
func (e *Endpoint) JoinRoundAndNotify(onAnswered func()) uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	round := e.asker.JoinRound()
	if !slices.Contains(e.watchedRounds, round) {
		e.watchedRounds, e.onAnswered = append(e.watchedRounds, round), onAnswered
	}
	e.flushRequests(e.readClock())
	return round
}

// GetResult returns what the latest replies have established.
func (e *Endpoint) GetResult() confirmation.Result {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.result
}

// flushRequests needs the mutex.
func (e *Endpoint) flushRequests(now time.Duration) {
	result, nextFlushAt := e.result, now+silenceTimeout
	if e.asker != nil {
		result, nextFlushAt = e.asker.Flush(now)
	}
	if result != e.result {
		e.result = result
		e.options.Waiters.SetConfirmation(result)
	}
	if len(e.watchedRounds) > 0 && e.watchedRounds[0] <= result.Round {
		e.watchedRounds = slices.DeleteFunc(e.watchedRounds, func(round uint64) bool { return round <= result.Round })
		go e.onAnswered()
	}
	// A timer that expires too early is left alone, which saves a system call in most rounds.
	if e.timer >= 0 && (e.timerDeadline == 0 || nextFlushAt < e.timerDeadline) {
		e.timerDeadline = nextFlushAt
		expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(nextFlushAt-now, 1)))}
		// The raw call does not wake Go's monitor thread. It cannot fail with a valid timer and a positive delay.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(e.timer), 0, uintptr(unsafe.Pointer(&expiry)), 0, 0, 0)
	}
}

// handleTimer need not read the timer, because setting it clears its expirations.
func (e *Endpoint) handleTimer(hasEnded bool) (isOpen bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := e.readClock()
	for c := range e.channels {
		if now-c.receivedAt > silenceTimeout {
			shutDownSocket(c.descriptor)
		}
	}
	e.timerDeadline = 0
	e.flushRequests(now)
	return !hasEnded
}

func (e *Endpoint) closeTimer() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	_ = unix.Close(e.timer) // The descriptor is released in any case.
	e.timer = -1
}

// DescribeConfirmers is confirmation.Asker.DescribeConfirmers. It must not be called if the Endpoint only answers.
func (e *Endpoint) DescribeConfirmers(status *pb.ProofStatus) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.asker.DescribeConfirmers(status)
}
