package httpapi

import (
	"bytes"
	"net/http"
	"strconv"
	"sync"
	"time"

	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/server/eventloop"
)

// maxLoopRequestBytes limits the head and the body of a request on a loop. It leaves room for a large bearer token.
const maxLoopRequestBytes = 8 << 10

// checkConnection is the eventloop.Handler of consecutive checks on one HTTP/1.1 connection.
type checkConnection struct {
	*eventloop.Connection
	server *Server
	socket *authn.Connection
	hasTLS bool
	head   requestHead
	// isReceiving is true from the first byte of a request until its last.
	isReceiving bool
	// isWaiting is true while a check is pending. Responses must keep the order of their requests.
	isWaiting bool
	// hasNextRequest is true if input follows the request in progress.
	hasNextRequest    bool
	hasAnnouncedClose bool
}

// checkBuffers are pooled, so that an idle connection holds none.
type checkBuffers struct {
	batch             protocol.CheckBatch
	body, headerLines []byte
}

var checkBufferPool = sync.Pool{New: func() any { return &checkBuffers{} }}

func (b *checkBuffers) releaseBuffers() {
	clear(b.batch.Checks)
	b.batch = protocol.CheckBatch{Checks: b.batch.Checks[:0]}
	checkBufferPool.Put(b)
}

func (c *checkConnection) HandleInput(input []byte) (consumedCount int) {
	switch {
	case c.isWaiting:
		c.PauseInput()
		return 0
	case c.hasAnnouncedClose, len(input) == 0 && c.server.api.Checks.GetShutdownError() != nil:
		c.Close()
		return 0
	case len(input) == 0:
		c.SetTimeout(idleTimeout)
		return 0
	}
	// RFC 9112, section 2.2: some clients end a body with an empty line.
	if request := bytes.TrimLeft(input, "\r\n"); len(request) < len(input) {
		return len(input) - len(request)
	}
	if !c.isReceiving {
		c.SetTimeout(transferTimeout)
	}
	consumedCount, isCheck := c.handleRequest(input[:min(len(input), maxLoopRequestBytes)])
	if !isCheck {
		c.HandOver(func(stream *eventloop.ResumedStream) { c.server.connections.AddConnection(stream) })
	}
	c.isReceiving = consumedCount == 0
	return consumedCount
}

// handleRequest consumes nothing if the first request is incomplete, or if net/http must serve it.
func (c *checkConnection) handleRequest(input []byte) (consumedCount int, isCheck bool) {
	if !mayStartWith(input, checkRequestLine) && !mayStartWith(input, c.server.subrequestPrefix) {
		return 0, false
	}
	headSize := findHeadEnd(input)
	if headSize == 0 {
		return 0, len(input) < maxLoopRequestBytes
	}
	if !c.setHead(input[:headSize]) || c.head.request.ContentLength > int64(maxLoopRequestBytes-headSize) {
		return 0, false
	}
	requestSize := headSize + int(c.head.request.ContentLength)
	if requestSize > len(input) {
		return 0, true
	}
	c.hasNextRequest = len(bytes.TrimLeft(input[requestSize:], "\r\n")) > 0
	if !c.startCheck(input[headSize:requestSize]) {
		return 0, false
	}
	return requestSize, true
}

func (c *checkConnection) setHead(text []byte) bool {
	if c.head.reuseRequest(text) {
		return true
	}
	c.head = parseHead(text)
	return c.head.request != nil && !c.server.isCrossOrigin(c.head.request, c.hasTLS)
}

// startCheck returns false, and has no effect, unless the caller is verified and the check is valid.
func (c *checkConnection) startCheck(body []byte) bool {
	buffers := checkBufferPool.Get().(*checkBuffers)
	defer buffers.releaseBuffers()
	credentials := authn.Credentials{Connection: c.socket, Authorization: c.head.request.Header.Get("Authorization")}
	batch, pipeline, startedAt := &buffers.batch, c.server.api.Checks, c.GetReadyTime()
	checks, isValid := c.decodeCheck(body, batch.Checks)
	batch.Caller, batch.Checks = credentials.FindValidCaller(), checks
	if batch.Caller == nil || !isValid {
		return false
	}
	if !pipeline.StartChecks(batch) {
		err := pipeline.ContinueChecks(c, batch, func(decided []protocol.Check) {
			c.isWaiting = false
			resultBuffers := checkBufferPool.Get().(*checkBuffers)
			defer resultBuffers.releaseBuffers()
			c.sendResult(resultBuffers, &decided[0], startedAt)
		})
		if err == nil {
			c.isWaiting = true
			return true
		}
		batch.Fail(err)
	}
	pipeline.RecordChecks(batch)
	c.sendResult(buffers, &checks[0], startedAt)
	return true
}

func (c *checkConnection) isSubrequest() bool { return c.head.request.Method == http.MethodGet }

func (c *checkConnection) decodeCheck(body []byte, checks []protocol.Check) (_ []protocol.Check, isValid bool) {
	if c.isSubrequest() {
		query, isValid := c.server.subrequests.ParseQuery(c.head.request)
		return append(checks, protocol.Check{Query: query}), isValid
	}
	checks, err := codec.JSON{}.DecodeCheck(body, checks)
	return checks, err == nil
}

func (b *checkBuffers) addHeader(name, value string) {
	for _, part := range [...]string{name, ": ", value, "\r\n"} {
		b.headerLines = append(b.headerLines, part...)
	}
}

func (c *checkConnection) sendResult(buffers *checkBuffers, check *protocol.Check, startedAt time.Duration) {
	statusCode, err := http.StatusOK, check.Err
	buffers.body, buffers.headerLines = buffers.body[:0], buffers.headerLines[:0]
	if c.isSubrequest() {
		statusCode, err = c.server.subrequests.DescribeCheck(check, buffers.addHeader)
	} else if err == nil {
		buffers.body = codec.JSON{}.AppendCheck(buffers.body, check)
	}
	if err != nil {
		statusCode, buffers.body = c.server.getErrorStatus(c.head.request, err), encodeError(err)
	}
	if len(buffers.body) > 0 {
		buffers.headerLines = append(buffers.headerLines, jsonHeaderLines...)
	}
	for _, requestID := range c.head.request.Header[requestIDHeader] {
		buffers.addHeader(requestIDHeader, requestID)
	}
	if !c.hasNextRequest && (c.server.keepAlive.observeRequest() || c.server.api.Checks.GetShutdownError() != nil) {
		buffers.addHeader("Connection", "close")
		c.hasAnnouncedClose = true
	}
	c.AppendOutput(func(output []byte) []byte {
		return appendResponse(output, statusCode, buffers.headerLines, buffers.body)
	})
	c.server.checkDuration.Observe((eventloop.ReadClock() - startedAt).Seconds())
}

// appendResponse appends a response, with the headers that net/http would add.
func appendResponse(output []byte, statusCode int, headerLines, body []byte) []byte {
	output = strconv.AppendInt(append(output, "HTTP/1.1 "...), int64(statusCode), 10)
	output = append(append(output, ' '), http.StatusText(statusCode)...)
	output = time.Now().UTC().AppendFormat(append(output, "\r\nDate: "...), http.TimeFormat)
	output = strconv.AppendInt(append(output, "\r\nContent-Length: "...), int64(len(body)), 10)
	output = append(append(output, "\r\n"...), headerLines...)
	return append(append(output, "\r\n"...), body...)
}

func (*checkConnection) HandleEnd() {}
