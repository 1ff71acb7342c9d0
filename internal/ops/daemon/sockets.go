package daemon

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"syscall"
	"time"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/replica/hostclock"
)

const (
	faultPath = "/host-clock"
	// maxFaultBytes limits a request to the fault socket, and its error response.
	maxFaultBytes = 4 << 10
	headerTimeout = 10 * time.Second
)

// openLocalSockets applies the starting fault, and serves the fault and profile sockets that options name.
func openLocalSockets(options ReplicaOptions, hostClock *hostclock.Clock, logger *slog.Logger) (closeSockets func(), err error) {
	var servers []*http.Server
	closeSockets = func() {
		for _, localServer := range servers {
			_ = localServer.Close() // The process is ending.
		}
	}
	handlersByPath := map[string]http.Handler{}
	if options.FaultSocket != "" {
		logger.Warn("fault injection is enabled", "socket", options.FaultSocket)
		if err := loadHostClockFault(options.FaultFile, hostClock); err != nil {
			return nil, err
		}
		handlersByPath[options.FaultSocket] = newFaultHandler(hostClock, logger)
	}
	if options.ProfileSocket != "" {
		handlersByPath[options.ProfileSocket] = newProfileHandler()
	}
	for path, handler := range handlersByPath {
		listener, err := listenUnix(path)
		if err != nil {
			closeSockets()
			return nil, err
		}
		localServer := &http.Server{Handler: handler, ReadHeaderTimeout: headerTimeout}
		servers = append(servers, localServer)
		go func() {
			if err := localServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
				logger.Error("a local socket failed", "socket", path, "error", err)
			}
		}()
	}
	return closeSockets, nil
}

// listenUnix listens at path for the owner only. It replaces the socket of a killed process, but no other file.
func listenUnix(path string) (net.Listener, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	// Linux gives the file the mode that the socket has before bind.
	listenConfig := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		var chmodError error
		err := socket.Control(func(descriptor uintptr) { chmodError = syscall.Fchmod(int(descriptor), 0o600) })
		return errors.Join(err, chmodError)
	}}
	return listenConfig.Listen(context.Background(), "unix", path)
}

func newProfileHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

func loadHostClockFault(path string, hostClock *hostclock.Clock) error {
	if path == "" {
		return nil
	}
	fault := hostclock.Fault{Rate: 1}
	if err := config.ReadJSON(path, &fault); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := fault.Validate(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	hostClock.SetFault(fault)
	return nil
}

func newFaultHandler(hostClock *hostclock.Clock, logger *slog.Logger) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("PUT "+faultPath, func(writer http.ResponseWriter, request *http.Request) {
		fault := hostclock.Fault{Rate: 1}
		decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxFaultBytes))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(&fault)
		if err == nil {
			err = fault.Validate()
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		hostClock.SetFault(fault)
		logger.Warn("set the host clock fault", "offset", fault.Offset.String(), "rate", fault.Rate)
		writer.WriteHeader(http.StatusNoContent)
	})
	return mux
}

// SetHostClockFault replaces the host clock fault of the replica whose FaultSocket is socketPath.
func SetHostClockFault(ctx context.Context, socketPath string, fault hostclock.Fault) error {
	body, err := json.Marshal(fault)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://localhost"+faultPath, bytes.NewReader(body))
	if err != nil {
		return err
	}
	transport := &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, "unix", socketPath)
		},
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("set the host clock fault: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxFaultBytes))
		return fmt.Errorf("set the host clock fault: %s: %s", response.Status, bytes.TrimSpace(message))
	}
	return nil
}
