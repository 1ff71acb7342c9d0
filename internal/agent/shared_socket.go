package agent

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

const (
	// The private name of a SharedSocket is its public path, privateNameInfix, and privateIDLength random characters.
	privateNameInfix = ".agent-"
	privateIDLength  = 6
)

// SharedSocket is a listener whose public path passes from one agent to its successor without a gap. It is bound to a private
// name beside that path, of which the path is a hard link. The earlier agent can thus take the path back if its successor fails.
type SharedSocket struct {
	net.Listener
	publicPath, privatePath string
}

// ListenShared listens at a new private name of the Unix socket a, and removes those of killed agents.
func (a Address) ListenShared(ctx context.Context, mode fs.FileMode) (*SharedSocket, error) {
	network, path, err := a.resolveNetwork()
	if err != nil {
		return nil, err
	}
	if info, err := os.Lstat(path); network != "unix" || err == nil && info.Mode().Type() != fs.ModeSocket {
		return nil, fmt.Errorf("%q is not the path of a Unix socket, so it cannot be taken over", path)
	}
	entries, _ := os.ReadDir(filepath.Dir(path)) // Listen reports a missing directory.
	for _, entry := range entries {
		other := filepath.Join(filepath.Dir(path), entry.Name())
		if strings.HasPrefix(entry.Name(), filepath.Base(path)+privateNameInfix) && isSocketUnserved(ctx, other) {
			_ = os.Remove(other)
		}
	}
	socket := &SharedSocket{publicPath: path, privatePath: path + privateNameInfix + rand.Text()[:privateIDLength]}
	if socket.Listener, err = Address(socket.privatePath).Listen(ctx, mode); err != nil {
		return nil, err
	}
	return socket, nil
}

// isSocketUnserved reports whether path is missing, or is a socket without a listener.
func isSocketUnserved(ctx context.Context, path string) bool {
	connection, err := new(net.Dialer).DialContext(ctx, "unix", path)
	if err == nil {
		_ = connection.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, fs.ErrNotExist)
}

// TakeOverPath atomically directs new connections to this listener.
func (s *SharedSocket) TakeOverPath() error {
	link := s.privatePath + ".link"
	defer os.Remove(link) // A rename keeps both names if they are links to one file.
	if err := os.Link(s.privatePath, link); err != nil {
		return err
	}
	return os.Rename(link, s.publicPath)
}

// RestorePath calls TakeOverPath if no agent serves the public path.
func (s *SharedSocket) RestorePath(ctx context.Context) error {
	public, _ := os.Lstat(s.publicPath)
	private, _ := os.Lstat(s.privatePath)
	if os.SameFile(public, private) || !isSocketUnserved(ctx, s.publicPath) {
		return nil
	}
	return s.TakeOverPath()
}

// CreateSymlink makes path, which may be on another file system, lead to this listener and to no successor.
func (s *SharedSocket) CreateSymlink(path string) error {
	target, err := filepath.Abs(s.privatePath)
	if err != nil {
		return err
	}
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSymlink {
		_ = os.Remove(path) // Symlink reports a file that remains.
	}
	return os.Symlink(target, path)
}
