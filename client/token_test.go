package client_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/oauth2"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

func TestNewTokenReplacesTheStreamWithoutFailingChecks(t *testing.T) {
	runForEachStream(t, useFakeTime(func(t *testing.T, cluster *fakeCluster) {
		a1 := cluster.addReplica("a1")
		path := filepath.Join(t.TempDir(), "token")
		testutil.RequireNoError(t, os.WriteFile(path, []byte("first\n"), 0o600))
		cluster.config.GetToken = client.UseTokenFile(path)
		sdk := cluster.newReadyClient()

		testutil.RequireNoError(t, os.WriteFile(path+".new", []byte("second\n"), 0o600))
		testutil.RequireNoError(t, os.Rename(path+".new", path))
		testutil.WaitUntil(t, testTimeout, "a stream presents the new token", func() bool {
			getAnsweringReplica(t, sdk)
			return a1.authorization.Load() == "Bearer second"
		})
		getAnsweringReplica(t, sdk)
		if count := a1.streamCount.Load(); count != 2 {
			t.Errorf("opened %d streams, expected 2", count)
		}
	}))
}

func TestTokenSourcePrefersTheIDToken(t *testing.T) {
	token := &oauth2.Token{AccessToken: "access"}
	for expected, issued := range map[string]*oauth2.Token{"access": token, "id": token.WithExtra(map[string]any{"id_token": "id"})} {
		if actual, err := client.UseTokenSource(oauth2.StaticTokenSource(issued))(t.Context()); actual != expected {
			t.Errorf("got %q and %v, expected %q", actual, err, expected)
		}
	}
}

func TestTokenFileKeepsItsTokenWhileItIsEmpty(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, _ *fakeCluster) {
		path := filepath.Join(t.TempDir(), "token")
		getToken := client.UseTokenFile(path)
		for _, content := range []string{"first", ""} {
			testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
			time.Sleep(1100 * time.Millisecond)
			token, _ := getToken(t.Context())
			testutil.RequireEqual(t, "token", token, "first")
		}
	})
}
