package agent

import (
	"net"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

// An agent of version 0.5.0 listens at the public path itself, and unlinks it at its exit.
func TestKnownIssueEarlierAgentUnlinksThePathOfItsSuccessor(t *testing.T) {
	// The relative path stays within the length limit of a socket's name.
	t.Chdir(t.TempDir())
	const path = "./agent.sock"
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
