package httpapi

import (
	"bufio"
	"bytes"
	"net/http"
	"regexp"
	"slices"
	"strconv"

	"golang.org/x/net/http/httpguts"
)

const checkRequestLine = "POST /v1/check HTTP/1.1\r\n"

var contentLengthLine = regexp.MustCompile(`(?i)\r\ncontent-length: (\d+)\r\n`)

// requestHead is a parsed request line and header. A client's next check usually differs only in its Content-Length.
type requestHead struct {
	// request is nil if the head is not one for a checkConnection.
	request *http.Request
	// prefix and suffix surround the digits of the Content-Length. They are nil for a subrequest.
	prefix, suffix []byte
}

func mayStartWith(input []byte, prefix string) bool {
	size := min(len(input), len(prefix))
	return size > 0 && string(input[:size]) == prefix[:size]
}

// findHeadEnd returns the offset after the first empty line, or 0. Like net/http, it accepts a line feed without a carriage return.
func findHeadEnd(input []byte) (offset int) {
	for line := range bytes.Lines(input) {
		if offset += len(line); string(line) == "\r\n" || string(line) == "\n" {
			return offset
		}
	}
	return 0
}

// isLoopRequest reports whether request is a POST with a body of known length or a GET without one, and leaves the connection as it is.
func isLoopRequest(request *http.Request) bool {
	hasExpectedBody := request.Method == http.MethodPost && request.ContentLength > 0 ||
		request.Method == http.MethodGet && request.ContentLength == 0
	return request.Proto == "HTTP/1.1" && hasExpectedBody && !request.Close && request.Header["Expect"] == nil
}

// parseHead accepts only what http.Server would: it adds that type's validation to the same parser.
func parseHead(text []byte) requestHead {
	request, err := http.ReadRequest(bufio.NewReaderSize(bytes.NewReader(text), len(text)))
	if err != nil || !isLoopRequest(request) || request.Host == "" || !httpguts.ValidHostHeader(request.Host) {
		return requestHead{}
	}
	isInvalid := func(value string) bool { return !httpguts.ValidHeaderFieldValue(value) }
	for name, values := range request.Header {
		if !httpguts.ValidHeaderFieldName(name) || slices.ContainsFunc(values, isInvalid) {
			return requestHead{}
		}
	}
	if request.Method == http.MethodGet {
		return requestHead{request: request}
	}
	// The parser merges equal Content-Length lines, which reuseRequest could let differ.
	match := contentLengthLine.FindSubmatchIndex(text)
	if match == nil || bytes.Count(bytes.ToLower(text), []byte("\ncontent-length:")) != 1 {
		return requestHead{}
	}
	text = bytes.Clone(text)
	return requestHead{request: request, prefix: text[:match[2]], suffix: text[match[3]:]}
}

// reuseRequest reports whether text is h with any positive Content-Length, and if so updates h.request.
func (h *requestHead) reuseRequest(text []byte) bool {
	rest, hasPrefix := bytes.CutPrefix(text, h.prefix)
	digits, hasSuffix := bytes.CutSuffix(rest, h.suffix)
	if h.prefix == nil || !hasPrefix || !hasSuffix {
		return false
	}
	length, err := strconv.ParseUint(string(digits), 10, 31)
	if err != nil || length == 0 {
		return false
	}
	h.request.ContentLength = int64(length)
	return true
}
