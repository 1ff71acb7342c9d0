package checkprocess

import (
	"net"

	"polaris.example/grantd/internal/protocol/check"
)

// The two processes wake each other by writing one byte to signalSocket, and keep the news itself in the page.
// Each writes only after the other has acted on the previous byte, or a round has passed, so no write blocks.

func sendSignal(socket net.Conn) {
	_, _ = socket.Write([]byte{0}) // It fails only if the other process has ended.
}

func waitForSignal(socket net.Conn, buffer []byte) (isOpen bool) {
	_, err := socket.Read(buffer)
	return err == nil
}

const signalBufferBytes = 64

// requestRound asks the replica to send round, unless it has been sent or requested.
func (b *Backend) requestRound(round uint64) {
	// Without the sent round, a periodic round can cause one needless signal.
	if b.page.roundRequests.RequestRound(round, 0) {
		sendSignal(b.signals)
	}
}

// followViews ends the waits of the child as the replica's view advances. It returns once the replica has ended.
func (b *Backend) followViews() {
	for buffer := make([]byte, signalBufferBytes); waitForSignal(b.signals, buffer); {
		b.waiters.EndFinishedWaits()
	}
}

// signalViewChange follows the storing of a view with a new check.WaitState.
func (h *Host) signalViewChange() {
	if h.page.needsSignal.Swap(false) {
		sendSignal(h.signals.Load())
	}
}

// ShareRoundRequests returns the requests of the children, which call flush to wake the replica. It must be called before Run.
func (h *Host) ShareRoundRequests(flush func()) *check.RoundRequests {
	h.flushReplica = flush
	return &h.page.roundRequests
}

// serveRoundRequests wakes the replica at each signal of one child, until signals is closed.
func (h *Host) serveRoundRequests(signals net.Conn) {
	for buffer := make([]byte, signalBufferBytes); waitForSignal(signals, buffer); {
		h.flushReplica()
	}
}
