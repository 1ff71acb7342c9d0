package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestExportOfAnArchiveContinuesAnEarlierExport(t *testing.T) {
	arguments := []string{"audit", "export", "--archive", "../ops/backup/testdata/format-5-archive"}
	expected, path := []byte(requireCommand(t, "", arguments, 0)), filepath.Join(t.TempDir(), "audit.jsonl")
	testutil.RequireNoError(t, os.WriteFile(path, expected[:bytes.IndexByte(expected, '\n')+1], 0o600))
	for range 2 {
		requireCommand(t, "", append(arguments, "--output", path), 0)
		actual, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "the file is the whole export", bytes.Equal(actual, expected), true)
	}

	other := filepath.Join(t.TempDir(), "other.jsonl")
	testutil.RequireNoError(t, os.WriteFile(other, []byte("not an export\n\n"), 0o600))
	requireCommand(t, "", append(arguments, "--output", other), 2, "not an intact export")
}

func TestAuditStatusShowsTheErrorOfTheArchive(t *testing.T) {
	api := startFakeAPI(t)
	node := &fakeNode{fakeAPI: api, records: newAuditChain(t), firstSequence: 1, archiveError: "no space left on device"}
	api.setAddresses(t, node.startServer(t))
	requireCommand(t, "", []string{"audit", "status"}, 0, node.archiveError)
}
