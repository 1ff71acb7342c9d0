package agent

import (
	"net"
	"path/filepath"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

// An agent of version 0.5.0 listens at the public path itself, and unlinks it at its exit.
func TestKnownIssueEarlierAgentUnlinksThePathOfItsSuccessor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a")
	earlier, err := Address(path).Listen(t.Context(), 0o600)
	testutil.RequireNoError(t, err)
	successor, err := Address(path).ListenShared(t.Context(), 0o600)
	testutil.RequireNoError(t, err)
	defer successor.Close()
	testutil.RequireNoError(t, successor.TakeOverPath())
	testutil.RequireNoError(t, earlier.Close())
	testutil.ExpectFailure(t, "no such file or directory", func() error {
		connection, err := new(net.Dialer).DialContext(t.Context(), "unix", path)
		if err != nil {
			return err
		}
		return connection.Close()
	})
}
