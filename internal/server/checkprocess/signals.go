package checkprocess

import "net"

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

// requestRound asks the replica to send round, unless it has been sent or requested. All waiting checks thus share one signal.
func (b *Backend) requestRound(round uint64) {
	for {
		previous := b.page.requestedRound.Load()
		if round <= previous {
			return
		}
		if b.page.requestedRound.CompareAndSwap(previous, round) {
			sendSignal(b.signals)
			return
		}
	}
}

// followViews ends the waits of the child as the replica's view advances. It returns once the replica has ended.
func (b *Backend) followViews() {
	buffer := make([]byte, signalBufferBytes)
	for isOpen := true; isOpen; isOpen = waitForSignal(b.signals, buffer) {
		// The flag is set before the view is loaded, and the replica reads it after storing a view, so no change is missed.
		b.page.needsSignal.Store(true)
		b.waiters.EndFinishedWaits()
	}
}

// signalViewChange follows the storing of a view with a new check.WaitState.
func (h *Host) signalViewChange() {
	if h.page.needsSignal.Swap(false) {
		sendSignal(h.signals.Load())
	}
}

// SetRoundRequester names the function that asks the replica for a round. It must be called before Run.
func (h *Host) SetRoundRequester(requestRound func(round uint64)) { h.requestRound = requestRound }

// serveRoundRequests passes the requests of one child to the replica, until signals is closed.
func (h *Host) serveRoundRequests(signals net.Conn) {
	for buffer := make([]byte, signalBufferBytes); waitForSignal(signals, buffer); {
		h.requestRound(h.page.requestedRound.Load())
	}
}
