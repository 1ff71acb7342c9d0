package peer

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/wire"
)

const (
	exitTokenLength = 16
	// exitRedialInterval is long because a missing channel only makes the next crash cost a lease's timeout.
	exitRedialInterval = 500 * time.Millisecond
)

// RunExitChannels keeps an idle connection to each other voter until ctx ends, and passes each one's socket to register.
// A voter that reads token from that socket is delivered an ExitNotice for incarnation.
// register is called again for as long as the connection lasts, and must not keep socket.
func (t *Transport) RunExitChannels(ctx context.Context, incarnation uint64, register func(*wire.ExitMessage, syscall.Conn)) {
	var channels sync.WaitGroup
	defer channels.Wait()
	started := map[*remote]bool{}
	for wait.Sleep(ctx, exitRedialInterval) == nil {
		t.mutex.RLock()
		for _, r := range t.remotes {
			if r.isVoter && r.name != t.options.Node && !started[r] {
				started[r] = true
				channels.Go(func() {
					for isFirst := true; r.ctx.Err() == nil && (isFirst || wait.Sleep(ctx, exitRedialInterval) == nil); isFirst = false {
						t.runExitChannel(ctx, r, incarnation, register)
					}
				})
			}
		}
		t.mutex.RUnlock()
	}
}

func (t *Transport) runExitChannel(ctx context.Context, r *remote, incarnation uint64, register func(*wire.ExitMessage, syscall.Conn)) {
	token := make([]byte, exitTokenLength)
	rand.Read(token)
	c, err := t.dialRemote(ctx, r, &wire.Hello{Channel: wire.Hello_EXIT, ExitIncarnation: incarnation, ExitToken: token})
	if err != nil {
		return
	}
	defer c.cancel(nil)
	// The listener sends nothing, so a read ends with its deadline or with the connection. TCP keep-alives find a rebooted peer.
	for err = os.ErrDeadlineExceeded; errors.Is(err, os.ErrDeadlineExceeded) && ctx.Err() == nil; {
		register(&wire.ExitMessage{Node: r.name, Token: token}, c.NetConn().(syscall.Conn))
		_, err = timeoutReader{c.NetConn(), 2 * exitRedialInterval}.Read(make([]byte, 1))
	}
}

// waitForExit delivers an ExitNotice if the token arrives. The end of the connection proves nothing.
func (t *Transport) waitForExit(c *connection, hello *wire.Hello) error {
	token := make([]byte, exitTokenLength)
	_, err := io.ReadFull(c.NetConn(), token)
	if err == nil && subtle.ConstantTimeCompare(token, hello.ExitToken) == 1 {
		notice := &wire.ExitNotice{Node: c.node, Incarnation: hello.ExitIncarnation}
		t.options.DeliverExit(notice)
	}
	return err
}
