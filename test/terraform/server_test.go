//go:build integration

package terraform

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/dev/testserver"
	"polaris.example/grantd/test/harness"
)

// lossyListener is a proxy. It drops all responses once a request has contained trigger, until dropsResponses is cleared.
type lossyListener struct {
	net.Listener
	trigger        atomic.Pointer[string]
	dropsResponses atomic.Bool
}

type lossyConnection struct {
	net.Conn
	listener *lossyListener
}

// forwardConnections returns once l is closed.
func (l *lossyListener) forwardConnections(ctx context.Context, address string) {
	for {
		incoming, err := l.Accept()
		if err != nil {
			return
		}
		outgoing, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			_ = incoming.Close()
			continue
		}
		copyBytes := func(target, source net.Conn) { _, _ = io.Copy(target, source); _ = target.Close() }
		go copyBytes(outgoing, lossyConnection{incoming, l})
		go copyBytes(lossyConnection{incoming, l}, outgoing)
	}
}

func (c lossyConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if trigger := c.listener.trigger.Load(); trigger != nil && bytes.Contains(buffer[:count], []byte(*trigger)) {
		c.listener.dropsResponses.Store(true)
	}
	return count, err
}

func (c lossyConnection) Write(buffer []byte) (int, error) {
	if c.listener.dropsResponses.Load() {
		return len(buffer), nil
	}
	return c.Conn.Write(buffer)
}

// serverWorkspace runs the provider against a test server.
type serverWorkspace struct {
	*workspace
	server   *testserver.Server
	listener *lossyListener
}

func newServerWorkspace(t *testing.T) *serverWorkspace {
	t.Parallel()
	server, err := testserver.New(slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	var listeners [3]net.Listener
	for index := range listeners {
		listeners[index], err = new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		testutil.RequireNoError(t, err)
	}
	w := &serverWorkspace{newClusterWorkspace(t, &devcluster.Cluster{}), server, &lossyListener{Listener: listeners[2]}}
	ctx, cancel := context.WithCancel(t.Context())
	isStopped := make(chan struct{})
	go func() { _ = server.Serve(ctx, listeners[0], listeners[1]); close(isStopped) }()
	go w.listener.forwardConnections(ctx, listeners[0].Addr().String())
	t.Cleanup(func() { cancel(); _ = w.listener.Close(); <-isStopped })
	requirements, _, _ := strings.Cut(w.example, "resource ")
	w.example = requirements + fmt.Sprintf("provider \"grantd\" {\nplaintext = true\nendpoints = [%q]\n}\n", w.listener.Addr())
	return w
}

func (w *serverWorkspace) runCommand(commandLine string) string {
	w.Helper()
	return harness.RequireCommand(w, append(strings.Fields(commandLine), "--plaintext", "--endpoint", w.listener.Addr().String())...)
}

func (w *serverWorkspace) provision(write *pb.Write) {
	w.Helper()
	w.runCommand("role add service:scim provisioner")
	response, err := w.server.NewWriter("service:scim", nil).BatchWrite(w.Context(), &pb.BatchWriteRequest{Writes: []*pb.Write{write}})
	testutil.RequireNoError(w, err)
	testutil.RequireEqual(w, "error", response.Results[0].GetError().GetMessage(), "")
}

func (w *serverWorkspace) provisionAlice(id string) {
	w.Helper()
	entry := &pb.DirectoryEntry{Kind: pb.DirectoryEntry_USER, EntryId: id, ExternalId: id, Name: "alice", Target: "alice", Active: true}
	w.provision(&pb.Write{Operation: &pb.Write_PutDirectoryEntry{PutDirectoryEntry: &pb.PutDirectoryEntryRequest{Entry: entry}}})
}

// applyAndReuseAlice applies the configuration for a first user alice, and then gives that subject to another user.
func (w *serverWorkspace) applyAndReuseAlice() {
	w.Helper()
	w.provisionAlice("first")
	w.applyConfiguration()
	request := &pb.DeprovisionRequest{Kind: pb.DirectoryEntry_USER, EntryId: "first"}
	w.provision(&pb.Write{Operation: &pb.Write_Deprovision{Deprovision: request}})
	w.provisionAlice("second")
}

func (w *serverWorkspace) listsAlice(commandLine string) bool {
	return strings.Contains(w.runCommand(commandLine+" --json"), "alice")
}
