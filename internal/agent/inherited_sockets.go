package agent

import (
	"context"
	"fmt"
	"io/fs"
	"net"
	"slices"

	"github.com/coreos/go-systemd/v22/activation"
)

// InheritedSockets are the listening sockets that systemd has passed to this process. systemd keeps
// them open while the agent restarts, so callers wait in their backlog instead of being refused.
type InheritedSockets struct{ unused []net.Listener }

// LoadInheritedSockets returns an empty set unless the process was started by socket activation.
func LoadInheritedSockets() (*InheritedSockets, error) {
	listeners, err := activation.Listeners()
	if err == nil && slices.Contains(listeners, nil) {
		err = fmt.Errorf("inherited descriptor %d is not a listening socket; the socket unit needs ListenStream= and Accept=no",
			3+slices.Index(listeners, nil))
	}
	return &InheritedSockets{unused: listeners}, err
}

// OpenListener returns the inherited socket that is bound to address, or else the result of Address.Listen.
func (s *InheritedSockets) OpenListener(ctx context.Context, address Address, mode fs.FileMode) (net.Listener, error) {
	_, resolved, err := address.resolveNetwork()
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(s.unused, func(listener net.Listener) bool { return listener.Addr().String() == resolved })
	if index < 0 {
		return address.Listen(ctx, mode)
	}
	listener := s.unused[index]
	s.unused = slices.Delete(s.unused, index, index+1)
	return listener, nil
}

// RequireAllUsed fails if OpenListener has not returned some socket, whose callers would wait without end.
func (s *InheritedSockets) RequireAllUsed() error {
	if len(s.unused) == 0 {
		return nil
	}
	return fmt.Errorf("systemd passed the socket %s, which is neither --http-listen nor --grpc-listen; "+
		"set ListenStream= in the socket unit to those two addresses", s.unused[0].Addr())
}
