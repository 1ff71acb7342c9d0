package pebblekv

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/kv"
)

func TestKnownIssueRunningStoreReadsAStaleTable(t *testing.T) {
	directory := t.TempDir()
	_, store, earlierTable := openRestartedStore(t, directory)
	defer store.Close()
	path, _ := readNewestFile(t, directory, "*.sst")
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	testutil.RequireNoError(t, err)
	_, err = file.Write(earlierTable)
	testutil.RequireNoError(t, errors.Join(err, file.Close()))
	testutil.ExpectFailure(t, `read "allowed"`, func() error {
		if value, _, err := store.Get([]byte("key")); string(value) != "revoked" && !errors.Is(err, kv.ErrCorrupt) {
			return fmt.Errorf("read %q, expected the last value or kv.ErrCorrupt", value)
		}
		return nil
	})
}
