// Package loopback reserves ports for the processes of development clusters and tests.
package loopback

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

const (
	// Ports come from firstPort up to the kernel's ephemeral range, so that no outgoing connection takes the port of a replica that is down.
	firstPort             = 10000
	defaultEphemeralStart = 32768
	minPortCount          = 1000
	maxPortAttempts       = 1000
	ephemeralRangePath    = "/proc/sys/net/ipv4/ip_local_port_range"
)

// ReservePorts finds count consecutive free loopback ports. No other caller on this machine
// gets one of them before the reservation is closed or this process ends.
//
// A reservation is an abstract Unix socket named after the port. Unlike a
// listener on the port itself, it can be held while a child process uses the port.
func ReservePorts(count int) (first int, reservation io.Closer, err error) {
	portLimit := readPortLimit(ephemeralRangePath)
	for range maxPortAttempts {
		first = firstPort + rand.IntN(portLimit-firstPort-count)
		if reservation, err = ReserveRange(first, count); err == nil {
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

// ReserveRange is ReservePorts for the given ports.
func ReserveRange(first, count int) (io.Closer, error) {
	var locks closers
	for port := first; port < first+count; port++ {
		lock, err := net.Listen("unix", "@grantd-dev-port-"+strconv.Itoa(port))
		if err != nil {
			return nil, errors.Join(err, locks.Close())
		}
		locks = append(locks, lock)
		probe, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port))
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
