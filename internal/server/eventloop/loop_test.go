package eventloop

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

const testTimeout = 30 * time.Second

// lineHandler echoes each line, unless handleCommand takes it.
type lineHandler struct {
	*Connection
	handleCommand func(h *lineHandler, line string) (isHandled bool)
	lineCount     atomic.Int64
	ended         chan struct{}
}

func (h *lineHandler) HandleInput(input []byte) int {
	h.SetTimeout(testTimeout)
	line := input[:bytes.IndexByte(input, '\n')+1]
	if len(line) == 0 {
		return 0
	}
	h.lineCount.Add(1)
	if h.handleCommand == nil || !h.handleCommand(h, string(line)) {
		h.sendText(string(line))
	}
	return len(line)
}

func (h *lineHandler) sendText(text string) {
	h.AppendOutput(func(output []byte) []byte { return append(output, text...) })
}

func (h *lineHandler) HandleEnd() { close(h.ended) }

type testClient struct {
	*net.TCPConn
	t       *testing.T
	reader  *bufio.Reader
	handler *lineHandler
	socket  *Socket
}

func startGroup(t *testing.T) *Group {
	group, err := StartGroup(Options{LoopCount: 1})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { group.Shutdown(t.Context()) })
	return group
}

func connectClient(t *testing.T, group *Group, caller string, handleCommand func(*lineHandler, string) bool) *testClient {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = dialed.Close() })
	testutil.RequireNoError(t, dialed.SetDeadline(time.Now().Add(testTimeout)))
	accepted, err := listener.Accept()
	testutil.RequireNoError(t, err)

	socket, handler := NewSocket(accepted), &lineHandler{handleCommand: handleCommand, ended: make(chan struct{})}
	group.AddConnection(Endpoint{Stream: socket, Accepted: socket, Socket: socket}, caller, nil, func(c *Connection) Handler {
		handler.Connection = c
		return handler
	})
	return &testClient{dialed.(*net.TCPConn), t, bufio.NewReader(dialed), handler, socket}
}

func (c *testClient) sendText(text string) {
	_, err := io.WriteString(c, text)
	testutil.RequireNoError(c.t, err)
}

func (c *testClient) requireText(expected string) {
	c.t.Helper()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(c.reader, actual); err != nil || string(actual) != expected {
		c.t.Fatalf("received %.100q and the error %v, expected %.100q", actual, err, expected)
	}
}

func (c *testClient) requireEnd() {
	c.t.Helper()
	if rest, err := io.ReadAll(c.reader); err != nil || len(rest) > 0 {
		c.t.Fatalf("received %q and the error %v, expected the end of the connection", rest, err)
	}
	<-c.handler.ended
}

// echoLineOffLoop reads one byte at a time, so that it takes no input beyond the line.
func echoLineOffLoop(stream net.Conn) Outcome {
	var line []byte
	for character := make([]byte, 1); character[0] != '\n'; line = append(line, character[0]) {
		if _, err := stream.Read(character); err != nil {
			return CloseConnection
		}
	}
	_, _ = stream.Write(line)
	return ReturnToLoop
}

func TestEveryByteSurvivesPausesAndMovesOffTheLoop(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var input, expected strings.Builder
	for number := range 2000 {
		line := fmt.Sprintln(number, strings.Repeat("x", random.IntN(1<<random.IntN(17))))
		if len(line) < 100 {
			input.WriteString([]string{"leave\n", "pause\n", ""}[random.IntN(3)])
		}
		input.WriteString(line)
		expected.WriteString(line)
	}
	client := connectClient(t, startGroup(t), "a", func(h *lineHandler, line string) bool {
		switch line {
		case "leave\n":
			h.LeaveLoop(echoLineOffLoop)
		case "pause\n":
			h.PauseInput()
			go h.Post(func() {})
		default:
			return false
		}
		return true
	})
	go func() {
		_, _ = io.WriteString(client, input.String())
		_ = client.CloseWrite()
	}()
	client.requireText(expected.String())
	client.requireEnd()
}

func TestClientThatDoesNotReadIsNotReadEither(t *testing.T) {
	group := startGroup(t)
	stalled, other := connectClient(t, group, "a", nil), connectClient(t, group, "a", nil)
	line, sentCount := strings.Repeat("x", 1023)+"\n", 0
	for isBlocked := false; !isBlocked; {
		testutil.RequireNoError(t, stalled.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		byteCount, err := io.WriteString(stalled, line)
		sentCount, isBlocked = sentCount+byteCount, err != nil
		if sentCount > 256<<20 {
			t.Fatalf("the loop has taken %d bytes from a client that reads nothing", sentCount)
		}
	}
	other.sendText("served\n")
	other.requireText("served\n")
	stalled.requireText(strings.Repeat(line, sentCount/len(line)))
}

func TestCallerWithManyConnectionsGetsOneTurnPerRound(t *testing.T) {
	const connectionCount = 50
	group := startGroup(t)
	var noisyStepCount atomic.Int64
	var quiet *testClient
	useWholeTurn := func(*lineHandler, string) bool {
		if noisyStepCount.Add(1) == connectionCount {
			quiet.sendText("count\n")
		}
		time.Sleep(2 * turnDuration)
		return true
	}
	quiet = connectClient(t, group, "quiet", func(h *lineHandler, _ string) bool {
		h.sendText(fmt.Sprintln(noisyStepCount.Load() < connectionCount+connectionCount/2))
		return true
	})
	for range connectionCount {
		connectClient(t, group, "noisy", useWholeTurn).sendText(strings.Repeat("work\n", 10))
	}
	quiet.requireText("true\n")
}

func TestCongestedCallerIsServedByRankUntilAConnectionStarves(t *testing.T) {
	s := newScheduler()
	queue := s.addConnection("a")
	older, newer := &Connection{queue: queue, rank: 1}, &Connection{queue: queue, rank: 2}
	s.enqueueConnection(newer, 0)
	s.enqueueConnection(older, 0)
	testutil.RequireEqual(t, "first rank before the congestion", queue.takeConnection(0).rank, 2)

	s.enqueueConnection(newer, 2*congestionDelay)
	s.enqueueConnection(queue.takeConnection(0), 3*congestionDelay)
	testutil.RequireEqual(t, "first rank during the congestion", queue.takeConnection(0).rank, 1)

	s.enqueueConnection(older, 2*starvationDelay)
	s.advanceStarvedConnections(2 * starvationDelay)
	testutil.RequireEqual(t, "first rank after starvationDelay", queue.takeConnection(0).rank, 2)
}

func TestPostedFunctionRunsAfterTheEnd(t *testing.T) {
	group := startGroup(t)
	client := connectClient(t, group, "a", nil)
	client.sendText("a\n")
	client.requireText("a\n")
	testutil.RequireNoError(t, client.socket.Close())
	client.requireEnd()
	<-client.handler.GetContext().Done()
	for range 2 {
		ran := make(chan struct{})
		client.handler.Post(func() {
			client.handler.sendText("discarded\n")
			close(ran)
		})
		<-ran
		group.Shutdown(t.Context())
	}
}

func TestHandOverKeepsTheConnectionAndItsInput(t *testing.T) {
	client := connectClient(t, startGroup(t), "a", func(h *lineHandler, _ string) bool {
		h.HandOver(func(stream *ResumedStream) {
			defer stream.Close()
			<-h.ended
			_, _ = io.Copy(stream, stream)
		})
		return false
	})
	client.sendText("first\nbuffered\n")
	client.requireText("first\nbuffered\n")
	client.sendText("later\n")
	client.requireText("later\n")
	testutil.RequireEqual(t, "lines on the loop", client.handler.lineCount.Load(), 1)
}

func TestTimeoutClosesTheConnection(t *testing.T) {
	client := connectClient(t, startGroup(t), "a", func(h *lineHandler, _ string) bool {
		h.SetTimeout(0)
		h.PauseInput()
		return true
	})
	client.sendText("a\n")
	client.requireEnd()
}

func TestShutdownClosesRemainingAndLaterConnections(t *testing.T) {
	group := startGroup(t)
	onLoop := connectClient(t, group, "a", nil)
	offLoop := connectClient(t, group, "a", func(h *lineHandler, _ string) bool {
		h.LeaveLoop(echoLineOffLoop)
		return false
	})
	offLoop.sendText("a\n")
	offLoop.requireText("a\n")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	group.Shutdown(ctx)
	onLoop.requireEnd()
	offLoop.requireEnd()
	connectClient(t, group, "a", nil).requireEnd()
}

func TestWaitForLoopsDoesNotReturnWhileALoopHangs(t *testing.T) {
	group, entered := startGroup(t), make(chan struct{})
	var hasResumed atomic.Bool
	connectClient(t, group, "a", func(*lineHandler, string) bool {
		close(entered)
		time.Sleep(100 * time.Millisecond)
		return hasResumed.Swap(true)
	}).sendText("hang\n")
	<-entered
	group.WaitForLoops()
	testutil.RequireEqual(t, "the loop has resumed", hasResumed.Load(), true)
}
