package checkprocess

import (
	"net/rpc"
	"sync"
)

const (
	// windowWeight is what one caller may send between two barriers. A request with one check weighs 1.
	windowWeight = 32
	// These take the replica about as long as such a request.
	checksPerWeight = 8
	bytesPerWeight  = 4 << 10
)

// sendWindows shares the socket to the replica between callers. Requests and responses are each served in the order
// of their arrival, so one caller's excess must wait in this process. The zero value is ready for use.
type sendWindows struct {
	mutex sync.Mutex
	// bySubject has an entry for each caller with a request in progress.
	bySubject map[string]*sendWindow
}

// sendWindow limits the requests of one caller that are queued. It does not limit those that wait for a round or a release.
type sendWindow struct {
	// referenceCount is guarded by the mutex of the sendWindows.
	referenceCount int

	mutex      sync.Mutex
	sentWeight int
}

func (w *sendWindows) acquireWindow(subject string) *sendWindow {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.bySubject == nil {
		w.bySubject = map[string]*sendWindow{}
	}
	window := w.bySubject[subject]
	if window == nil {
		window = &sendWindow{}
		w.bySubject[subject] = window
	}
	window.referenceCount++
	return window
}

func (w *sendWindows) releaseWindow(subject string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	window := w.bySubject[subject]
	window.referenceCount--
	if window.referenceCount == 0 {
		delete(w.bySubject, subject)
	}
}

// sendWithinWindow calls send, which returns the weight of what it has sent, once the window has room.
func (w *sendWindow) sendWithinWindow(host *rpc.Client, send func() (weight int)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.sentWeight >= windowWeight {
		_ = host.Call(serviceName+".PassBarrier", true, &struct{}{}) // After an error, the next call fails too.
		w.sentWeight = 0
	}
	w.sentWeight += send()
}

// PassBarrier does nothing. Its response shows that the queues in both directions have advanced past the earlier requests.
func (hostService) PassBarrier(bool, *struct{}) error { return nil }

func (r *ForwardRequest) getWeight() int {
	byteCount := 0
	for _, check := range r.Checks {
		byteCount += check.Query.GetTextBytes()
	}
	return 1 + len(r.Checks)/checksPerWeight + byteCount/bytesPerWeight
}
