package middleware

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// guardedResponse stops a handler that ignores its context. Once the session has lost its access, every read
// and write fails. The user sees a broken response, and so cannot mistake a truncated one for complete.
type guardedResponse struct {
	http.ResponseWriter
	controller *http.ResponseController
	session    context.Context
	endSession context.CancelFunc
	// request is the handler's context.
	request       context.Context
	cancelRequest context.CancelCauseFunc
	// isHTTP10 rules out a write deadline during the handler: net/http would then close the connection as after a complete body.
	isHTTP10 bool

	// mutex orders the handler's deadlines and its return with abortIfRefused.
	mutex                             sync.Mutex
	isHijacked, isAborted, isFinished bool
}

func newGuardedResponse(session context.Context, endSession context.CancelFunc, writer http.ResponseWriter, request *http.Request,
) *guardedResponse {
	r := &guardedResponse{ResponseWriter: writer, controller: http.NewResponseController(writer), session: session, endSession: endSession}
	r.request, r.cancelRequest = context.WithCancelCause(context.WithValue(request.Context(), decisionKey{}, session.Value(decisionKey{})))
	r.isHTTP10 = !request.ProtoAtLeast(1, 1)
	context.AfterFunc(session, r.abortIfRefused)
	return r
}

// requestContext is the handler's context. It is no child of the session, so its Err asks the session, which reads the clock.
type requestContext struct {
	context.Context
	response *guardedResponse
}

func (c requestContext) Err() error {
	if c.Context.Err() == nil && findRefusal(c.response.session) != nil {
		c.response.cancelRequest(context.Cause(c.response.session))
	}
	return c.Context.Err()
}

// abortIfRefused interrupts the reads and writes that are in progress.
func (r *guardedResponse) abortIfRefused() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if findRefusal(r.session) != nil && !r.isFinished && !r.isAborted {
		// This precedes the read deadline, at which net/http would cancel the context with another cause.
		r.cancelRequest(context.Cause(r.session))
		past := time.Unix(1, 0)
		r.isAborted = (r.isHTTP10 || r.controller.SetWriteDeadline(past) == nil) && r.controller.SetReadDeadline(past) == nil
	}
}

// finishResponse follows the handler, after which the writer must not be used. It reports whether the response still has to be broken.
func (r *guardedResponse) finishResponse(request *http.Request) (needsAbort bool) {
	r.abortIfRefused()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isFinished = true
	r.cancelRequest(nil)
	if r.isHijacked {
		return false
	}
	r.endSession()
	if findRefusal(r.session) == nil {
		return false
	}
	// The read deadline has canceled the context of an HTTP/1 connection, so it must serve no further request.
	return !r.isAborted || request.ProtoMajor == 1 && r.closeConnection() != nil
}

// closeConnection sends a reset for HTTP/1.0, in which a normal close ends a complete body.
func (r *guardedResponse) closeConnection() error {
	if r.isHTTP10 {
		_ = r.controller.SetWriteDeadline(time.Now().Add(time.Second)) // Hijack flushes.
	}
	connection, _, err := r.controller.Hijack()
	if err != nil {
		return err
	}
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	if socket, isTCP := connection.(*net.TCPConn); isTCP && r.isHTTP10 {
		_ = socket.SetLinger(0) // It fails only for a closed socket.
	}
	return connection.Close()
}

// checkAccess aborts the response and returns the refusal, if the session has lost its access.
func (r *guardedResponse) checkAccess() error {
	if refusal := findRefusal(r.session); refusal != nil {
		r.abortIfRefused()
		return refusal
	}
	return nil
}

// runIfAllowed also checks after action, which no deadline interrupts if the writer offers none.
func (r *guardedResponse) runIfAllowed(action func() error) error {
	if err := r.checkAccess(); err != nil {
		return err
	}
	err := action()
	return cmp.Or(r.checkAccess(), err)
}

func (r *guardedResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// WriteHeader ignores a header that follows the end of the access, because an HTTP/1.0 connection would still deliver it.
func (r *guardedResponse) WriteHeader(statusCode int) {
	if r.checkAccess() == nil {
		r.ResponseWriter.WriteHeader(statusCode)
	}
}

func (r *guardedResponse) Write(data []byte) (size int, err error) {
	const maxChunkSize = 256 << 10
	for isFirst := true; err == nil && (isFirst || size < len(data)); isFirst = false {
		err = r.runIfAllowed(func() error {
			chunkSize, err := r.ResponseWriter.Write(data[size:min(size+maxChunkSize, len(data))])
			size += chunkSize
			return err
		})
	}
	return size, err
}

func (r *guardedResponse) FlushError() error { return r.runIfAllowed(r.controller.Flush) }

func (r *guardedResponse) Flush() { _ = r.FlushError() }

// CloseNotify is for frameworks that require every writer to have it.
func (r *guardedResponse) CloseNotify() <-chan bool {
	closed := make(chan bool, 1)
	context.AfterFunc(r.request, func() { closed <- true })
	return closed
}

func (r *guardedResponse) SetReadDeadline(deadline time.Time) error {
	return r.setDeadline(r.controller.SetReadDeadline, deadline)
}

func (r *guardedResponse) SetWriteDeadline(deadline time.Time) error {
	return r.setDeadline(r.controller.SetWriteDeadline, deadline)
}

func (r *guardedResponse) setDeadline(set func(time.Time) error, deadline time.Time) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if refusal := findRefusal(r.session); refusal != nil {
		return refusal
	}
	return set(deadline)
}

// Hijack extends the session until the connection is closed, and closes it at the session's end.
func (r *guardedResponse) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	if refusal := findRefusal(r.session); refusal != nil {
		return nil, nil, refusal
	}
	connection, buffers, err := r.controller.Hijack()
	if err != nil {
		return nil, nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isHijacked = true
	context.AfterFunc(r.session, func() { _ = connection.Close() })
	return &hijackedConnection{connection, r.endSession}, buffers, nil
}

type hijackedConnection struct {
	net.Conn
	endSession context.CancelFunc
}

func (c *hijackedConnection) Close() error {
	defer c.endSession()
	return c.Conn.Close()
}

// CloseWrite lets a tunnel pass on a half-close.
func (c *hijackedConnection) CloseWrite() error {
	if connection, canHalfClose := c.Conn.(interface{ CloseWrite() error }); canHalfClose {
		return connection.CloseWrite()
	}
	return errors.ErrUnsupported
}

// guardedBody also ends a request whose writer offers no read deadline.
type guardedBody struct {
	io.ReadCloser
	response *guardedResponse
}

// Read checks after the data has arrived, because the wait for it is unbounded.
func (b guardedBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	if refusal := b.response.checkAccess(); refusal != nil {
		return 0, refusal
	}
	return size, err
}
