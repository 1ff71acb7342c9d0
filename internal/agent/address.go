package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"
)

// MaxSocketPathBytes is the longest path at which Linux binds a Unix socket.
const MaxSocketPathBytes = len(syscall.RawSockaddrUnix{}.Path) - 1

// Address is the path of a Unix socket, or a loopback host and a port.
type Address string

// resolveNetwork returns the arguments of net.Dial.
func (a Address) resolveNetwork() (network, address string, err error) {
	text := string(a)
	if strings.HasPrefix(text, "@") {
		return "", "", fmt.Errorf(`%q is an abstract socket, which has no file permissions; give a path, such as "./%s"`, text, text[1:])
	}
	if strings.Contains(text, "/") || !strings.Contains(text, ":") {
		if len(text) > MaxSocketPathBytes {
			return "", "", fmt.Errorf("the socket path %q has %d bytes; the limit is %d", text, len(text), MaxSocketPathBytes)
		}
		return "unix", text, nil
	}
	endpoint, err := netip.ParseAddrPort(strings.Replace(text, "localhost:", "127.0.0.1:", 1))
	if err != nil || !endpoint.Addr().IsLoopback() {
		return "", "", fmt.Errorf("%q is not a socket path or a loopback address such as 127.0.0.1:7411; an agent serves no TLS", text)
	}
	return "tcp", endpoint.String(), nil
}

// Dial connects to a.
func (a Address) Dial(ctx context.Context) (net.Conn, error) {
	network, address, err := a.resolveNetwork()
	if err != nil {
		return nil, err
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

// Listen listens at a. A Unix socket gets mode, and replaces the socket of a killed process but no other file.
func (a Address) Listen(ctx context.Context, mode fs.FileMode) (net.Listener, error) {
	network, address, err := a.resolveNetwork()
	if err != nil {
		return nil, err
	}
	if info, err := os.Lstat(address); network == "unix" && err == nil && info.Mode().Type() == fs.ModeSocket {
		if connection, err := a.Dial(ctx); err == nil {
			_ = connection.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			_ = os.Remove(address) // Listen reports a file that remains.
		}
	}
	listener, err := new(net.ListenConfig).Listen(ctx, network, address)
	if err != nil || network != "unix" {
		return listener, err
	}
	// identifySocket refuses a user who connects before this.
	if err := os.Chmod(address, mode); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}
