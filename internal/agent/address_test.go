package agent

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

func TestOnlyListedUsersAreIdentified(t *testing.T) {
	for _, address := range []Address{Address(filepath.Join(t.TempDir(), "http.sock")), "localhost:0"} {
		listener, err := address.Listen(t.Context(), 0o600)
		testutil.RequireNoError(t, err)
		caller, err := Address(listener.Addr().String()).Dial(t.Context())
		testutil.RequireNoError(t, err)
		socket, err := listener.Accept()
		testutil.RequireNoError(t, err)

		users := newUserList(nil)
		if identified, err := users.identifySocket(socket); identified != users[uint32(os.Geteuid())] {
			t.Errorf("%s: got %v and error %v, expected the user of this process", address, identified, err)
		}
		delete(users, uint32(os.Geteuid()))
		if _, err := users.identifySocket(socket); err == nil || err.Reason != apierror.Unauthenticated {
			t.Errorf("%s: an unlisted user got error %v, expected UNAUTHENTICATED", address, err)
		}
		testutil.RequireNoError(t, caller.Close())
		if userID, err := getPeerUserID(socket); listener.Addr().Network() == "tcp" && err == nil {
			t.Errorf("a closed TCP socket has user ID %d, expected an error", userID)
		}
		socket.Close()
		listener.Close()
	}
}

func TestAddressMustBeLocal(t *testing.T) {
	for _, address := range []string{
		"@a.sock", ":7411", "0.0.0.0:7411", "192.0.2.1:7411", "a1.polaris.example:7411", strings.Repeat("/a", 54),
	} {
		if _, _, err := Address(address).resolveNetwork(); err == nil || !strings.Contains(err.Error(), address) {
			t.Errorf("got error %v, expected one that names %q", err, address)
		}
	}
}

func TestListenReplacesOnlyAStaleSocket(t *testing.T) {
	path := filepath.Join(t.TempDir(), "http.sock")
	first, err := Address(path).Listen(t.Context(), 0o600)
	testutil.RequireNoError(t, err)
	if _, err := Address(path).Listen(t.Context(), 0o600); err == nil {
		t.Error("Listen replaced the socket of a running listener")
	}
	first.(*net.UnixListener).SetUnlinkOnClose(false)
	testutil.RequireNoError(t, first.Close())
	second, err := Address(path).Listen(t.Context(), 0o600)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, second.Close())

	testutil.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	if _, err := Address(path).Listen(t.Context(), 0o600); err == nil {
		t.Error("Listen replaced a regular file")
	}
}
