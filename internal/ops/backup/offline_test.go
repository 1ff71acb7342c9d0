package backup

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/storage"
)

func readFiles(t *testing.T, directory string) map[string]string {
	contentsByPath := map[string]string{}
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if contentsByPath[path] = ""; err == nil && !entry.IsDir() {
			contentsByPath[path] = testutil.ReadFile(t, path)
		}
		return err
	}))
	return contentsByPath
}

func TestOfflineBackupDoesNotChangeItsSource(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS("../../storage/testdata/format-3")))
	requireUnchanged := func(expectsSuccess bool) {
		before := readFiles(t, directory)
		err := writeDirectory(io.Discard, directory, storage.Identity{ClusterID: "frozen", Node: "a1"})
		testutil.RequireEqual(t, fmt.Sprint("success with error ", err), err == nil, expectsSuccess)
		if after := readFiles(t, directory); !maps.Equal(before, after) {
			t.Fatalf("the backup changed its source, which now has %q", slices.Sorted(maps.Keys(after)))
		}
	}
	table, movedTable := filepath.Join(directory, "state-00000002", "000029.sst"), filepath.Join(t.TempDir(), "table")
	testutil.RequireNoError(t, os.Rename(table, movedTable))
	requireUnchanged(false)
	testutil.RequireNoError(t, os.Rename(movedTable, table))
	requireUnchanged(true)
}
