package durable

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestFileMovesThroughNewDirectories(t *testing.T) {
	root := t.TempDir()
	source, target := filepath.Join(root, "file"), filepath.Join(root, "a", "b", "file")
	testutil.RequireNoError(t, WriteFile(source, strings.NewReader("content")))
	testutil.RequireEqual(t, "a file is refused as a directory", CreateMissingDirectories(source) != nil, true)
	testutil.RequireNoError(t, CreateMissingDirectories(filepath.Dir(target)))
	testutil.RequireNoError(t, RenameFile(source, target))
	testutil.RequireNoError(t, SyncFile(target))
	testutil.RequireNoError(t, RemoveFileIfPresent(target))
	testutil.RequireNoError(t, RemoveFileIfPresent(target))
	testutil.RequireEqual(t, "the file is absent", errors.Is(RemoveFile(target), os.ErrNotExist), true)
}
