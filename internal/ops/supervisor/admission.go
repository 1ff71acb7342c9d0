package supervisor

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A PAM module inherits neither variables nor descriptors from sshd. A supervisor therefore
// listens on a socket that is named by its process ID, and a descendant tries its ancestors.

func getSocketPath(directory string, processID int) string {
	return filepath.Join(directory, strconv.Itoa(processID))
}

// checkPrivateDirectory refuses a directory in which another account could call or imitate a supervisor.
func checkPrivateDirectory(directory string) error {
	var status unix.Stat_t
	if err := unix.Lstat(directory, &status); err != nil {
		return fmt.Errorf("socket directory %s: %w", directory, err)
	}
	if int(status.Uid) != os.Geteuid() || status.Mode&0o077 != 0 {
		return fmt.Errorf("socket directory %s has owner %d and mode %o, expected %d and 700",
			directory, status.Uid, status.Mode&0o777, os.Geteuid())
	}
	return nil
}

// ListenForDescendants opens the socket that DialSupervisor finds, and creates directory if necessary.
func ListenForDescendants(directory string) (net.Listener, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if err := checkPrivateDirectory(directory); err != nil {
		return nil, err
	}
	path := getSocketPath(directory, os.Getpid())
	_ = os.Remove(path) // A killed supervisor may have had this ID. Listen reports any other failure.
	return net.Listen("unix", path)
}

// DialSupervisor connects to the nearest ancestor that listens in directory.
func DialSupervisor(directory string) (net.Conn, error) {
	if err := checkPrivateDirectory(directory); err != nil {
		return nil, err
	}
	for id := os.Getppid(); id > 0; {
		if connection, err := net.Dial("unix", getSocketPath(directory, id)); err == nil {
			return connection, nil
		}
		ancestor, err := procfs.NewProc(id)
		if err != nil {
			return nil, err
		}
		status, err := ancestor.Stat()
		if err != nil {
			return nil, err
		}
		id = status.PPID
	}
	return nil, errors.New("no ancestor of this process listens in " + directory)
}
