package devcluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"strconv"

	"polaris.example/grantd/internal/base/loopback"
	"polaris.example/grantd/internal/config"
)

const loopbackHost = "127.0.0.1"

// portAllocator assigns a port to each name, and prefers the one that the name had before.
type portAllocator struct {
	portsByName  map[string]int
	reservations []io.Closer
}

// newPortAllocator reserves every saved port that is free, so that no new name draws one of them.
func newPortAllocator(savedPath string) (*portAllocator, error) {
	var savedPortsByName map[string]int
	if err := config.ReadJSON(savedPath, &savedPortsByName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	allocator := &portAllocator{portsByName: map[string]int{}}
	for name, port := range savedPortsByName {
		if reservation, err := loopback.ReserveRange(port, 1); err == nil {
			allocator.portsByName[name] = port
			allocator.reservations = append(allocator.reservations, reservation)
		}
	}
	return allocator, nil
}

func (a *portAllocator) reservePort(name string) (int, error) {
	if port, isReserved := a.portsByName[name]; isReserved {
		return port, nil
	}
	port, reservation, err := loopback.ReservePorts(1)
	if err != nil {
		return 0, fmt.Errorf("reserve the port %q: %w", name, err)
	}
	a.portsByName[name] = port
	a.reservations = append(a.reservations, reservation)
	return port, nil
}

func (a *portAllocator) releasePorts() {
	for _, reservation := range a.reservations {
		_ = reservation.Close()
	}
}

func getLoopbackAddress(port int) string { return net.JoinHostPort(loopbackHost, strconv.Itoa(port)) }
