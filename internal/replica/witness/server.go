package witness

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/base/rawsocket"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/wire"
)

const (
	// maxConnectionCount admits all the processes of a machine that answer checks locally.
	maxConnectionCount = 1024
	nonceLength        = 16
	socketMode         = 0o600
)

// Options configures a witness.
type Options struct {
	ClusterID, Node string
	Key             ed25519.PrivateKey
	SocketPath      string
	// Source is clock.SourceKernel or clock.SourceSimulated.
	Source string
	// AllowFaults enables SetFault and FaultFile.
	AllowFaults bool
	// FaultFile holds the JSON Fault to start with. An empty path or a missing file means no fault.
	FaultFile string
	// Generation may be nil.
	Generation *hostclock.GenerationGuard
	Logger     *slog.Logger
}

type server struct {
	allowFaults bool
	logger      *slog.Logger
	readTime    timeSource
	pageFile    *os.File
	generation  *hostclock.GenerationGuard

	// mutex guards the fields below.
	mutex  sync.Mutex
	device *Device
	page   *page
	// isSourceFailing limits the log to changes of the time source's state.
	isSourceFailing bool
	// exitMessages cancels the registered message for each node.
	exitMessages map[string]context.CancelFunc
}

// Run serves one boot of a witness. It returns nil when ctx ends.
func Run(ctx context.Context, options Options) error {
	witness, err := newServer(options)
	if err != nil {
		return err
	}
	defer witness.pageFile.Close()
	listener, err := listenOwnerOnly(ctx, options.SocketPath)
	if err != nil {
		return err
	}
	witness.logger.Info("witness started", "boot_id", witness.page.bootID, "source", options.Source, "socket", options.SocketPath)

	var connections errgroup.Group
	connections.SetLimit(maxConnectionCount)
	defer func() { _ = connections.Wait() }()
	serveContext, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(serveContext, func() { listener.Close() })
	defer listener.Close()
	// No client may see the page without a heartbeat.
	witness.page.writeHeartbeat(hostclock.GetRawTime())
	go witness.page.runHeartbeat(serveContext)
	for {
		socket, err := listener.AcceptUnix()
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return err
		}
		if !connections.TryGo(func() error { return witness.serveConnection(serveContext, socket) }) {
			socket.Close()
		}
	}
}

func newServer(options Options) (*server, error) {
	if len(options.Key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("the witness key has %d bytes, expected %d", len(options.Key), ed25519.PrivateKeySize)
	}
	readTime, err := findTimeSource(options.Source)
	if err != nil {
		return nil, err
	}
	fault, err := loadFault(options)
	if err != nil {
		return nil, err
	}
	bootID := binary.LittleEndian.Uint64(readRandomBytes(8))
	sharedPage, pageFile, err := createPage(bootID)
	if err != nil {
		return nil, err
	}
	result := &server{
		allowFaults:  options.AllowFaults,
		logger:       cmp.Or(options.Logger, slog.Default()),
		readTime:     readTime,
		pageFile:     pageFile,
		exitMessages: map[string]context.CancelFunc{},
		generation:   options.Generation,
		page:         sharedPage,
		device: NewDevice(DeviceConfig{
			ClusterID: options.ClusterID,
			Node:      options.Node,
			BootID:    bootID,
			Sign:      func(message []byte) []byte { return ed25519.Sign(options.Key, message) },
		}, hostclock.GetRawTime()),
	}
	result.setFault(fault)
	return result, nil
}

func readRandomBytes(length int) []byte {
	result := make([]byte, length)
	_, _ = rand.Read(result) // Documented never to fail.
	return result
}

func loadFault(options Options) (Fault, error) {
	if !options.AllowFaults || options.FaultFile == "" {
		return Fault{}, nil
	}
	encoded, err := os.ReadFile(options.FaultFile)
	if errors.Is(err, fs.ErrNotExist) {
		return Fault{}, nil
	}
	if err != nil {
		return Fault{}, err
	}
	fault, err := parseFault(encoded)
	if err != nil {
		return Fault{}, fmt.Errorf("%s: %w", options.FaultFile, err)
	}
	return fault, nil
}

// listenOwnerOnly listens at socketPath, replacing the socket of a witness that was killed.
func listenOwnerOnly(ctx context.Context, socketPath string) (*net.UnixListener, error) {
	if info, err := os.Lstat(socketPath); err == nil && info.Mode().Type() == fs.ModeSocket {
		if other, err := dialWitness(ctx, socketPath); err == nil {
			other.closeConnection()
			return nil, fmt.Errorf("another witness is listening at %s", socketPath)
		}
		if err := os.Remove(socketPath); err != nil {
			return nil, err
		}
	}
	// Linux gives the file the mode that the socket has before bind, so it is never open to others.
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		var chmodError error
		err := socket.Control(func(descriptor uintptr) { chmodError = unix.Fchmod(int(descriptor), socketMode) })
		return errors.Join(err, chmodError)
	}}
	listener, err := config.Listen(ctx, network, socketPath)
	if err != nil {
		return nil, err
	}
	return listener.(*net.UnixListener), nil
}

// serveConnection answers requests until the connection fails or ctx ends.
func (s *server) serveConnection(ctx context.Context, socket *net.UnixConn) error {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	buffer := make([]byte, maxPacketSize)
	for {
		request, files, err := rawsocket.ReceivePacket(socket, buffer)
		if err != nil {
			return err
		}
		response, control := s.handleRequest(ctx, request, files)
		packet, err := response.MarshalVT()
		if err != nil {
			return err
		}
		// The page of a restored witness holds the mark of an old disk.
		s.generation.CheckGeneration()
		if _, _, err := socket.WriteMsgUnix(packet, control, nil); err != nil {
			return err
		}
	}
}

// handleRequest returns the response to packet, and the control message to send with it.
func (s *server) handleRequest(ctx context.Context, packet []byte, files []*os.File) (response *wire.WitnessResponse, control []byte) {
	defer func() { closeFiles(files) }()
	request := &wire.WitnessRequest{}
	if err := request.UnmarshalVT(packet); err != nil {
		return &wire.WitnessResponse{Error: fmt.Sprintf("decode request: %v", err)}, nil
	}
	response = &wire.WitnessResponse{Id: request.GetId()}
	var err error
	switch body := request.GetBody().(type) {
	case *wire.WitnessRequest_Attach:
		control = unix.UnixRights(int(s.pageFile.Fd()))
	case *wire.WitnessRequest_Nonce:
		response.Observation, err = s.observeTime(body.Nonce)
	case *wire.WitnessRequest_Fault:
		err = s.injectFault(body.Fault)
	case *wire.WitnessRequest_ExitMessage:
		if err = s.registerExitMessage(ctx, body.ExitMessage, files); err == nil {
			files = nil
		}
	default:
		err = errors.New("the request has no known body")
	}
	if err != nil {
		response.Error = err.Error()
	}
	return response, control
}

// observeTime returns no observation, and no error, while the time source fails.
func (s *server) observeTime(nonce []byte) (*wire.Observation, error) {
	if len(nonce) != nonceLength {
		return nil, fmt.Errorf("nonce has %d bytes, expected %d", len(nonce), nonceLength)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	trueTime, err := s.readTime()
	switch {
	case err != nil && !s.isSourceFailing:
		s.logger.Warn("the time source failed; signing no observations", "error", err)
	case err == nil && s.isSourceFailing:
		s.logger.Info("the time source recovered")
	}
	s.isSourceFailing = err != nil
	if s.isSourceFailing {
		return nil, nil
	}
	return s.device.Observe(nonce, hostclock.GetRawTime(), trueTime), nil
}

func (s *server) injectFault(encoded []byte) error {
	if !s.allowFaults {
		return errors.New("fault injection is disabled: start the witness with --allow-faults")
	}
	fault, err := parseFault(encoded)
	if err != nil {
		return err
	}
	s.setFault(fault)
	s.logger.Warn("witness fault set", "fault", fault)
	return nil
}

func (s *server) setFault(fault Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.device.SetFault(fault, hostclock.GetRawTime())
	s.page.writeCounter(s.device.GetCounter())
}
