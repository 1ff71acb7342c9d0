package backup

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/storage"
)

var generateFixture = flag.Bool("generate-fixture", false, "create testdata/format-N.backup for the present format version")

// frozenBackup is the output of writeFrozenDisk when format version 1 was frozen.
const frozenBackup = "testdata/format-1.backup"

func writeFrozenDisk(t *testing.T, writer io.Writer, formatVersion uint32) error {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(fmt.Sprint("../../storage/testdata/format-", formatVersion))))
	return writeDirectory(writer, directory, storage.Identity{ClusterID: "frozen", Node: "a1"})
}

// TestGenerateFrozenBackup is the generator; see docs/contributing/formats.md.
func TestGenerateFrozenBackup(t *testing.T) {
	if !*generateFixture {
		t.Skip("needs -generate-fixture")
	}
	path := fmt.Sprintf("testdata/format-%d.backup", storage.FormatVersion)
	_, err := CreateFile(path, func(writer io.Writer) error { return writeFrozenDisk(t, writer, storage.FormatVersion) })
	testutil.RequireNoError(t, err)
}

func TestFrozenBackupsStayReadable(t *testing.T) {
	paths, err := filepath.Glob("testdata/format-*.backup")
	testutil.RequireNoError(t, err)
	for index, path := range paths {
		description, err := Verify(path)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "cluster ID of "+path, description.ClusterID, "frozen")

		newPath := filepath.Join(t.TempDir(), "backup")
		_, err = CreateFile(newPath, func(writer io.Writer) error { return writeFrozenDisk(t, writer, uint32(index+1)) })
		testutil.RequireNoError(t, err)
		expected, err := Verify(newPath)
		testutil.RequireNoError(t, err)
		// Earlier releases left the committed entries that were not applied in the log tail.
		expected.ProgramVersion, expected.commitIndex = description.ProgramVersion, description.commitIndex
		testutil.RequireEqual(t, "content of "+path, description, expected)
	}
}

func TestOfflineBackupIncludesTheWholeLog(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	_, err := CreateFile(path, func(writer io.Writer) error { return writeFrozenDisk(t, writer, 1) })
	testutil.RequireNoError(t, err)
	for _, path := range []string{path, frozenBackup} {
		description, err := Verify(path)
		testutil.RequireNoError(t, err)
		// The disk has applied index 18, commit index 19 and last index 20.
		if description.ClusterID != "frozen" || description.Index != 20 {
			t.Errorf("%s: %+v, expected cluster frozen at index 20", path, description)
		}
	}
}

func TestVerifyRefusesADamagedFile(t *testing.T) {
	intact, err := os.ReadFile(frozenBackup)
	testutil.RequireNoError(t, err)
	damaged := [][]byte{nil, []byte(signature), append(bytes.Clone(intact), 0), intact[:len(intact)-1]}
	for offset := 0; offset < len(intact); offset += len(intact) / 8 {
		flipped := bytes.Clone(intact)
		flipped[offset] ^= 1
		damaged = append(damaged, flipped, intact[:offset])
	}
	path := filepath.Join(t.TempDir(), "backup")
	for index, content := range damaged {
		testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
		if _, err := Verify(
			path,
		); err == nil ||
			!strings.Contains(err.Error(), "truncated or damaged") && !strings.Contains(err.Error(), "not a backup") {
			t.Errorf("case %d: error = %v, expected a refusal that names the damage", index, err)
		}
	}
}

func TestFailedBackupLeavesNoFile(t *testing.T) {
	directory := t.TempDir()
	for _, write := range []func(io.Writer) error{
		func(writer io.Writer) error { return errors.Join(writeFrozenDisk(t, writer, 1), io.ErrClosedPipe) },
		func(writer io.Writer) error { return writeDirectory(writer, t.TempDir(), storage.Identity{}) },
		func(io.Writer) error { return nil },
	} {
		_, err := CreateFile(filepath.Join(directory, "backup"), write)
		if entries, _ := os.ReadDir(directory); err == nil || len(entries) > 0 {
			t.Errorf("error = %v and files = %v, expected an error and no file", err, entries)
		}
	}
}
