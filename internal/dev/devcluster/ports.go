package devcluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"strconv"

	"polaris.example/grantd/internal/config"
)

const (
	loopbackHost = "127.0.0.1"

	// Ports come from firstPort up to the kernel's ephemeral range, so that no outgoing connection takes the port of a replica that is down.
	firstPort             = 10000
	defaultEphemeralStart = 32768
	minPortCount          = 1000
	maxPortAttempts       = 1000
	ephemeralRangePath    = "/proc/sys/net/ipv4/ip_local_port_range"
)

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
		if reservation, err := reserveRange(port, 1); err == nil {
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
	port, reservation, err := ReservePorts(1)
	if err != nil {
		return 0, fmt.Errorf("reserve the port %q: %w", name, err)
	}
	a.portsByName[name] = port
	a.reservations = append(a.reservations, reservation)
	return port, nil
}

func (a *portAllocator) releasePorts() { _ = closers(a.reservations).Close() }

// ReservePorts finds count consecutive free loopback ports. No other caller on this machine
// gets one of them before the reservation is closed or this process ends.
//
// A reservation is an abstract Unix socket named after the port. Unlike a
// listener on the port itself, it can be held while a child process uses the port.
func ReservePorts(count int) (first int, reservation io.Closer, err error) {
	portLimit := readPortLimit(ephemeralRangePath)
	for range maxPortAttempts {
		first = firstPort + rand.IntN(portLimit-firstPort-count)
		if reservation, err = reserveRange(first, count); err == nil {
			return first, reservation, nil
		}
	}
	return 0, nil, fmt.Errorf("found no free loopback port in %d attempts: %w", maxPortAttempts, err)
}

// readPortLimit returns the start of the ephemeral range in the file at path, unless that leaves too few ports.
func readPortLimit(path string) int {
	text, _ := os.ReadFile(path) // A missing file fails the scan.
	var ephemeralStart int
	if _, err := fmt.Sscan(string(text), &ephemeralStart); err != nil || ephemeralStart < firstPort+minPortCount {
		return defaultEphemeralStart
	}
	return ephemeralStart
}

func reserveRange(first, count int) (io.Closer, error) {
	var locks closers
	for port := first; port < first+count; port++ {
		lock, err := net.Listen("unix", "@grantd-dev-port-"+strconv.Itoa(port))
		if err != nil {
			return nil, errors.Join(err, locks.Close())
		}
		locks = append(locks, lock)
		probe, err := net.Listen("tcp", getLoopbackAddress(port))
		if err == nil {
			err = probe.Close()
		}
		if err != nil {
			return nil, errors.Join(err, locks.Close())
		}
	}
	return locks, nil
}

type closers []io.Closer

func (c closers) Close() (err error) {
	for _, closer := range c {
		err = errors.Join(err, closer.Close())
	}
	return err
}

func getLoopbackAddress(port int) string { return net.JoinHostPort(loopbackHost, strconv.Itoa(port)) }
