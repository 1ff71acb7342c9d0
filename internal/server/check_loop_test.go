package server

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// rawHTTPConnection sends exact bytes over HTTP/1.1.
type rawHTTPConnection struct {
	*tls.Conn
	t      testing.TB
	reader *bufio.Reader
}

func (c *testClient) dialRawHTTP() *rawHTTPConnection {
	stream := requireValue(tls.Dial("tcp", strings.TrimPrefix(c.httpURL, "https://"), c.tlsConfig))
	c.t.Cleanup(func() { _ = stream.Close() })
	testutil.RequireNoError(c.t, stream.SetDeadline(time.Now().Add(time.Minute)))
	return &rawHTTPConnection{stream, c.t, bufio.NewReader(stream)}
}

// dialCheckLoop returns a connection that has completed a check.
func (c *testClient) dialCheckLoop() *rawHTTPConnection {
	connection := c.dialRawHTTP()
	connection.sendText(formatRawCheck("", plainCheck), 1<<20)
	if response := connection.readResponse(); !strings.HasPrefix(response, "200 OK") {
		c.t.Fatalf("the first check got %s", response)
	}
	return connection
}

// sendText ignores a failure, because the server may close the connection before it has read an invalid request.
func (c *rawHTTPConnection) sendText(text string, recordSize int) {
	for record := range slices.Chunk([]byte(text), recordSize) {
		_, _ = c.Write(record)
	}
}

// readResponse describes the next final response, without the value of its Date.
func (c *rawHTTPConnection) readResponse() string {
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return "no response"
	} else if response.StatusCode == http.StatusContinue {
		return "100, " + c.readResponse()
	}
	defer response.Body.Close()
	_, dateError := http.ParseTime(response.Header.Get("Date"))
	response.Header.Del("Date")
	body, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.Status, response.Header, response.Close, dateError == nil, string(body))
}

func formatRawCheck(header, body string) string {
	return fmt.Sprintf("POST /v1/check HTTP/1.1\r\nHost: grantd\r\nContent-Length: %d\r\n%s\r\n%s", len(body), header, body)
}

func TestRequestGetsTheSameResponseAfterACheck(t *testing.T) {
	client, check := startFixture(t).newClient("user:a"), formatRawCheck("", plainCheck)
	chunked := fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(plainCheck), plainCheck)
	for name, request := range map[string]string{
		"same check":         check,
		"other length":       formatRawCheck("", strings.Replace(plainCheck, "allowed/x", "other", 1)),
		"failing check":      formatRawCheck("", strings.Replace(plainCheck, "allowed", "failing", 1)),
		"empty line after":   check + "\r\n",
		"invalid JSON":       formatRawCheck("", "{"),
		"empty body":         formatRawCheck("", ""),
		"large body":         formatRawCheck("", plainCheck+strings.Repeat(" ", 9000)),
		"large header":       formatRawCheck("X-Padding: "+strings.Repeat("x", 9000)+"\r\n", plainCheck),
		"request ID":         formatRawCheck("x-request-id: 7\r\n", plainCheck),
		"same origin":        formatRawCheck("Origin: https://grantd\r\n", plainCheck),
		"same origin, large": formatRawCheck("Origin: https://grantd\r\n", plainCheck+strings.Repeat(" ", 9000)),
		"other origin":       formatRawCheck("Origin: https://other.example\r\n", plainCheck),
		"continue":           formatRawCheck("Expect: 100-continue\r\n", plainCheck),
		"close":              formatRawCheck("Connection: close\r\n", plainCheck),
		"chunked":            formatRawCheck("Transfer-Encoding: chunked\r\n", chunked),
		"space in a name":    formatRawCheck("Transfer-Encoding : chunked\r\n", plainCheck),
		"control character":  formatRawCheck("X-Request-Id: a\x01b\r\n", plainCheck),
		"two lengths":        formatRawCheck("Content-Length: 3\r\n", plainCheck),
		"two hosts":          formatRawCheck("Host: other\r\n", plainCheck),
		"no host":            strings.Replace(check, "Host: grantd\r\n", "", 1),
		"line feeds":         strings.ReplaceAll(check, "\r", ""),
		"HTTP/1.0":           strings.Replace(check, "HTTP/1.1", "HTTP/1.0", 1),
		"query":              strings.Replace(check, "check", "check?a=b", 1),
		"other route":        "GET /healthz HTTP/1.1\r\nHost: grantd\r\n\r\n",
	} {
		reference := client.dialRawHTTP()
		reference.sendText(request+check, 1<<20)
		expected := [2]string{reference.readResponse(), reference.readResponse()}
		for _, recordSize := range []int{1, 50, 1 << 20} {
			if recordSize < 1<<20 && expected[1] == "no response" {
				continue // Closing with unread input resets the connection, which can discard the response.
			}
			connection := client.dialCheckLoop()
			connection.sendText(check+request+check, recordSize)
			connection.readResponse()
			if actual := [2]string{connection.readResponse(), connection.readResponse()}; actual != expected {
				t.Errorf("%s in records of %d bytes: got %q, expected %q", name, recordSize, actual, expected)
			}
		}
	}
}

func TestShutdownFinishesACheckLoopsRequestAndClosesIdleOnes(t *testing.T) {
	f := startFixture(t)
	client := f.newClient("user:a")
	idle, busy := client.dialCheckLoop(), client.dialCheckLoop()
	busy.sendText(formatRawCheck("", strings.Replace(plainCheck, "allowed", "waiting", 1)), 1<<20)
	for f.backend.waiterCount.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	go f.stopServer()
	if _, err := idle.reader.ReadByte(); err != io.EOF {
		t.Errorf("the idle connection ended with %v, expected EOF", err)
	}
	close(f.backend.resumeWaiters)
	if response := busy.readResponse(); !strings.HasPrefix(response, "200 OK") {
		t.Errorf("the waiting check got %s, expected its answer", response)
	}
}

func TestHalfClosedClientGetsItsAnswers(t *testing.T) {
	f := startFixture(t)
	client := f.newClient("user:a")
	connections := []*rawHTTPConnection{client.dialRawHTTP(), client.dialCheckLoop()}
	for _, connection := range connections {
		connection.sendText(formatRawCheck("", strings.Replace(plainCheck, "allowed", "waiting", 1)), 1<<20)
		testutil.RequireNoError(t, connection.CloseWrite())
		testutil.RequireNoError(t, connection.NetConn().(*net.TCPConn).CloseWrite())
	}
	testutil.WaitUntil(t, testTimeout, "both checks wait", func() bool { return f.backend.waiterCount.Load() == 2 })
	time.Sleep(50 * time.Millisecond) // The server reads the end of the input meanwhile.
	close(f.backend.resumeWaiters)
	for index, connection := range connections {
		if response := connection.readResponse(); !strings.Contains(response, "ALLOWED") {
			t.Errorf("connection %d got %s, expected ALLOWED", index, response)
		}
	}
}

func TestPipelinedResponsesKeepTheirOrder(t *testing.T) {
	f := startFixture(t)
	connection := f.newClient("user:a").dialCheckLoop()
	for _, segment := range []string{"waiting", "other"} {
		connection.sendText(formatRawCheck("X-Request-Id: "+segment+"\r\n", strings.Replace(plainCheck, "allowed", segment, 1)), 1<<20)
	}
	testutil.WaitUntil(t, testTimeout, "the check waits", func() bool { return f.backend.waiterCount.Load() == 1 })
	close(f.backend.resumeWaiters)
	for _, expected := range [][2]string{{"[waiting]", "ALLOWED"}, {"[other]", "NO_GRANT"}} {
		if response := connection.readResponse(); !strings.Contains(response, expected[0]) || !strings.Contains(response, expected[1]) {
			t.Errorf("got %s, expected %q", response, expected)
		}
	}
}

func BenchmarkJSONCheckOnOneConnection(b *testing.B) {
	connection, request := startFixture(b).newClient("user:a").dialCheckLoop(), []byte(formatRawCheck("", plainCheck))
	response := make([]byte, 4096)
	b.ReportAllocs()
	for b.Loop() {
		requireValue(connection.Write(request))
		requireValue(connection.Read(response))
	}
}
