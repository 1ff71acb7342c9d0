package checkprocess

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"slices"

	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/base/rawsocket"
	"polaris.example/grantd/internal/base/sharedmemory"
	"polaris.example/grantd/internal/replica/confirmers"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/metrics"
	"polaris.example/grantd/internal/state/index"
)

// Process is the child's side. As a net.Listener it accepts the connections that the replica passes, and fails when that exits.
type Process struct {
	Backend     *Backend
	passedFiles *net.UnixConn
	childCalls  net.Conn
	confirmers  *confirmers.Endpoint
	packet      [1 + authn.MaxPassedBytes]byte
}

// OpenProcess takes over the files that a Host has passed to this process. generation may be nil.
func OpenProcess(generation *hostclock.GenerationGuard) (*Process, error) {
	openFile := func(position int) *os.File {
		return os.NewFile(uintptr(firstInheritedDescriptor+position), "file from the replica")
	}
	memory, err := sharedmemory.Open(openFile(pageFile))
	if err != nil {
		return nil, err
	}
	passedFiles, passedFilesError := openConnection(openFile(passedFilesSocket))
	hostCalls, hostCallsError := openConnection(openFile(hostCallsSocket))
	childCalls, childCallsError := openConnection(openFile(childCallsSocket))
	signals, signalsError := openConnection(openFile(signalSocket))
	if err := errors.Join(passedFilesError, hostCallsError, childCallsError, signalsError); err != nil {
		return nil, err
	}
	backend := newBackend(getPage(memory), generation, hostCalls, signals)
	return &Process{Backend: backend, passedFiles: passedFiles.(*net.UnixConn), childCalls: childCalls}, nil
}

// ReportStart lets the replica read registry and trust, and tells it to pass connections.
// Each of its polls calls waitForLoops, so it replaces a process in which that does not return.
func (p *Process) ReportStart(registry *metrics.Registry, trust *authn.TrustStore, waitForLoops func()) error {
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, childService{registry, trust, waitForLoops}); err != nil {
		return err
	}
	go server.ServeConn(p.childCalls)
	_, err := p.passedFiles.Write([]byte{0})
	return err
}

// Accept also opens the indexes that the replica sends.
func (p *Process) Accept() (net.Conn, error) {
	for {
		packet, files, err := rawsocket.ReceivePacket(p.passedFiles, p.packet[:])
		switch {
		case err != nil:
			return nil, fmt.Errorf("receive from the replica: %w", err)
		case packet[0] == packetIndex:
			if err := p.openIndex(binary.NativeEndian.Uint64(packet[1:]), files); err != nil {
				return nil, err
			}
		case len(files) > 0 && packet[0] == packetConfirmationChannel:
			p.openConfirmationChannel(packet[1:], files[0])
		case len(files) > 0:
			// Without a free descriptor the connection is lost, and its client opens another.
			if socket, err := openConnection(files[0]); err == nil {
				return authn.PassedSocket{Conn: socket, Received: slices.Clone(packet[1:])}, nil
			}
		}
	}
}

func (p *Process) openIndex(number uint64, files []*os.File) (err error) {
	next := mappedIndex{number: number}
	if len(files) > 0 {
		if next.memory, err = sharedmemory.Open(files[0]); err != nil {
			return err
		}
		if next.reader, err = index.OpenReader(next.memory); err != nil {
			return err
		}
	}
	p.Backend.replaceIndex(next)
	return nil
}

// Close implements net.Listener.
func (p *Process) Close() error { return p.passedFiles.Close() }

// Addr implements net.Listener.
func (p *Process) Addr() net.Addr { return p.passedFiles.LocalAddr() }

// childService answers the calls of the replica.
type childService struct {
	registry     *metrics.Registry
	trust        *authn.TrustStore
	waitForLoops func()
}

func (s childService) ListAuthorityUsages(_ bool, usages *[]authn.AuthorityUsage) error {
	s.waitForLoops()
	*usages = s.trust.ListAuthorityUsages()
	return nil
}

func (s childService) GatherMetrics(_ bool, encoded *[][]byte) error {
	families, err := s.registry.GatherAdditive()
	for _, family := range families {
		data, encodingError := proto.Marshal(family)
		*encoded, err = append(*encoded, data), errors.Join(err, encodingError)
	}
	return err
}
