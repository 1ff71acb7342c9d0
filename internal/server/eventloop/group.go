// Package eventloop serves connections from a few threads, without a goroutine for each.
//
// A protocol is a Handler: a state machine that takes bytes, does a bounded step of work and
// appends bytes. A loop waits for its sockets with epoll, and gives each caller a short turn in
// round-robin order, so that no caller delays another by more than a turn.
//
// Nothing on a loop may block. Work that waits resumes through Connection.Post, and work that
// needs a blocking socket or much time moves to a goroutine through Connection.LeaveLoop.
//
// Other systems than Linux get a slower poller that is built on goroutines. The build tag portable_poller selects it on Linux, for tests.
//
// journal/decisions/event-loops.md has the alternatives and the measurements.
package eventloop

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// Options configures a Group.
type Options struct {
	LoopCount int
	// HasReservedProcessors declares that GOMAXPROCS includes a processor for each loop. A busy
	// loop then keeps its processor while it waits, and so never waits for Go's scheduler.
	HasReservedProcessors bool
	// Logger receives a handler's panic, which ends only its connection.
	Logger *slog.Logger
}

// getBusyTimeout lets the first loop keep its processor permanently. Go's monitor thread sleeps while all processors
// are idle, and polls every 20 µs after each system call that wakes it, which costs far more than that loop's wake-ups.
func (o Options) getBusyTimeout(loopIndex int) time.Duration {
	switch {
	case !o.HasReservedProcessors || !hasPreemptionSignals():
		return 0
	case loopIndex == 0:
		return math.MaxInt64
	default:
		return time.Second
	}
}

// hasPreemptionSignals reports whether the runtime can interrupt a loop that waits with its processor. Otherwise a collection would stall.
func hasPreemptionSignals() bool {
	return !slices.ContainsFunc(strings.Split(os.Getenv("GODEBUG"), ","), func(setting string) bool {
		name, value, _ := strings.Cut(setting, "=")
		return name == "asyncpreemptoff" && value != "0"
	})
}

// Group spreads connections over its loops.
type Group struct {
	loops  []*loop
	logger *slog.Logger
	// lifetime ends when the connections must close.
	lifetime    context.Context
	endLifetime context.CancelFunc

	// mutex orders the additions to connections before Shutdown.
	mutex       sync.Mutex
	isStopping  bool
	connections sync.WaitGroup
	threads     sync.WaitGroup
}

// StartGroup starts loops that run until Shutdown.
func StartGroup(options Options) (*Group, error) {
	g := &Group{logger: options.Logger}
	g.lifetime, g.endLifetime = context.WithCancel(context.Background())
	for index := range options.LoopCount {
		l, err := newLoop(options.getBusyTimeout(index))
		if err != nil {
			g.Shutdown(context.Background())
			return nil, err
		}
		g.loops = append(g.loops, l)
		g.threads.Go(l.runUntilStopped)
	}
	return g, nil
}

// Endpoint is a connection whose handshake is complete.
type Endpoint struct {
	// Stream carries the protocol. It is Accepted, or TLS over that.
	Stream net.Conn
	// Accepted wraps Socket. Its Close, unlike that of TLS, does not block.
	Accepted net.Conn
	Socket   *Socket
}

// AddConnection moves endpoint to a loop, where it takes turns as caller. unread is input that was
// already taken from its stream. The handler's HandleEnd is called even if the Group is stopping.
func (g *Group) AddConnection(endpoint Endpoint, caller string, unread []byte, newHandler func(*Connection) Handler) {
	c := &Connection{endpoint: endpoint, group: g, caller: caller, input: inputBuffer{data: slices.Clone(unread)}}
	c.ctx, c.cancel = context.WithCancel(g.lifetime)
	c.keepOpen = context.AfterFunc(c.ctx, func() { _ = endpoint.Accepted.Close() })
	c.handler = newHandler(c)
	if g.assignLoop(c) {
		c.enterLoop()
	} else {
		c.cancel()
		c.handler.HandleEnd()
	}
}

// assignLoop selects the loop with the fewest connections. It fails once the Group is stopping.
func (g *Group) assignLoop(c *Connection) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isStopping {
		return false
	}
	c.loop = slices.MinFunc(g.loops, func(a, b *loop) int { return cmp.Compare(a.assignedCount.Load(), b.assignedCount.Load()) })
	c.loop.assignedCount.Add(1)
	g.connections.Add(1)
	return true
}

// WaitForLoops returns once every loop has run a task, and so never if one hangs.
func (g *Group) WaitForLoops() {
	var probes sync.WaitGroup
	probes.Add(len(g.loops))
	for _, l := range g.loops {
		l.postTask(task{run: probes.Done})
	}
	probes.Wait()
}

// Shutdown calls every handler once, so that it can notice the shutdown. It waits for the
// connections to end, closes those that remain when ctx ends, and stops the loops.
func (g *Group) Shutdown(ctx context.Context) {
	g.mutex.Lock()
	g.isStopping = true
	g.mutex.Unlock()
	defer g.endLifetime()
	defer context.AfterFunc(ctx, g.endLifetime)()
	for _, l := range g.loops {
		l.postTask(task{run: l.wakeConnections})
	}
	g.connections.Wait()
	for _, l := range g.loops {
		l.postTask(task{run: func() { l.isStopping = true }})
	}
	g.threads.Wait()
}
