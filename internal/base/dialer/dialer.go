// Package dialer opens TCP connections whose time limit does not have to cover a DNS lookup.
//
// With a silent first name server, every lookup takes 5 s, which is longer than the limit of a handshake.
// A lookup therefore outlives the attempt that started it, and a later attempt uses its result.
package dialer

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	lookupTimeout = time.Minute
	// refreshTimeout is how long a dial waits for a lookup if it has the addresses of an earlier one.
	refreshTimeout = 100 * time.Millisecond
	// addressTimeout is the time for each address of a name except the last.
	addressTimeout = time.Second
)

// Dialer keeps the last addresses of each DNS name. They can be outdated, so the caller must authenticate the remote end.
// The zero value is ready for concurrent use.
type Dialer struct {
	// LookupHost, if set, replaces the system's resolver.
	LookupHost func(ctx context.Context, host string) ([]string, error)
	// Control, if set, is that of net.Dialer.
	Control func(network, address string, socket syscall.RawConn) error

	lookups         singleflight.Group
	addressesByHost sync.Map
}

// DialContext connects to address, which is host:port.
func (d *Dialer) DialContext(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, parseError := netip.ParseAddr(host); err != nil || host == "" || parseError == nil {
		return (&net.Dialer{Control: d.Control}).DialContext(ctx, "tcp", address)
	}
	hostAddresses, err := d.resolveHost(ctx, host)
	for index, hostAddress := range hostAddresses {
		attempt := net.Dialer{Control: d.Control}
		if index < len(hostAddresses)-1 {
			attempt.Timeout = addressTimeout
		}
		socket, dialError := attempt.DialContext(ctx, "tcp", net.JoinHostPort(hostAddress, port))
		if dialError == nil {
			return socket, nil
		}
		err = cmp.Or(err, dialError)
	}
	return nil, err
}

// WaitForAnyAddress returns once one of addresses can be dialed without waiting for a lookup, or all their lookups have failed.
// It fails only if ctx ends first.
func (d *Dialer) WaitForAnyAddress(ctx context.Context, addresses []string) error {
	failures := make(chan error, len(addresses))
	for _, address := range addresses {
		host, _, err := net.SplitHostPort(address)
		_, parseError := netip.ParseAddr(host)
		if _, isKnown := d.addressesByHost.Load(host); isKnown || err != nil || host == "" || parseError == nil {
			return nil
		}
		go func() {
			_, err := d.resolveHost(ctx, host)
			failures <- err
		}()
	}
	for range addresses {
		if err := <-failures; err == nil || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

func (d *Dialer) resolveHost(ctx context.Context, host string) ([]string, error) {
	results := d.lookups.DoChan(host, func() (any, error) { return nil, d.refreshAddresses(host) })
	var timeout <-chan time.Time
	if _, isKnown := d.addressesByHost.Load(host); isKnown {
		timeout = time.After(refreshTimeout)
	}
	var result singleflight.Result
	select {
	case result = <-results:
	case <-timeout:
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: ctx.Err().Error(), UnwrapErr: ctx.Err(), IsTimeout: true}
	}
	if addresses, isKnown := d.addressesByHost.Load(host); isKnown {
		return addresses.([]string), nil
	}
	return nil, result.Err
}

func (d *Dialer) refreshAddresses(host string) error {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	lookupHost := d.LookupHost
	if lookupHost == nil {
		lookupHost = net.DefaultResolver.LookupHost
	}
	addresses, err := lookupHost(ctx, host)
	if err == nil {
		d.addressesByHost.Store(host, addresses)
	}
	return err
}
