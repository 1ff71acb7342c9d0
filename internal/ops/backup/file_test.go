package backup

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

var generateFixture = flag.Bool("generate-fixture", false, "create testdata/format-N.backup for the present format version")

// frozenBackup is the output of writeFrozenDisk when format version 1 was frozen.
const frozenBackup = "testdata/format-1.backup"

const signedTrailerSize = sha256.Size + ed25519.SignatureSize

var frozenSigner = logarchive.Signer{
	Identity: storage.Identity{ClusterID: "frozen", Node: "a1"}, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
}

// writeWithDigest writes a file with content, its correct digest, and signature.
func writeWithDigest(t *testing.T, content, signature string) (path string) {
	path, digest := filepath.Join(t.TempDir(), "backup"), sha256.Sum256([]byte(content))
	testutil.RequireNoError(t, os.WriteFile(path, []byte(content+string(digest[:])+signature), 0o600))
	return path
}

// replaceSignerKey returns content, a backup without its trailer, with another magic line and key.
func replaceSignerKey(t *testing.T, content, magic, key string) string {
	reader, header := strings.NewReader(content[len(magic):]), &wire.BackupHeader{}
	encoded, err := frame.Read(reader, nil, maxHeaderSize)
	testutil.RequireNoError(t, errors.Join(err, header.UnmarshalVT(encoded)))
	header.SignerKey = []byte(key)
	encoded, err = header.MarshalVT()
	testutil.RequireNoError(t, err)
	return magic + string(frame.Append(nil, encoded)) + content[len(content)-reader.Len():]
}

func verifyFile(path string) (Description, error) {
	report, err := Verify(Input{BackupPath: path}, "")
	return report.Description, err
}

func writeFrozenDisk(t *testing.T, writer io.Writer, formatVersion uint32) error {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(fmt.Sprint("../../storage/testdata/format-", formatVersion))))
	return writeDirectory(writer, directory, frozenSigner)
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
		description, err := verifyFile(path)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "cluster ID of "+path, description.ClusterID, "frozen")

		newPath := filepath.Join(t.TempDir(), "backup")
		_, err = CreateFile(newPath, func(writer io.Writer) error { return writeFrozenDisk(t, writer, uint32(index+1)) })
		testutil.RequireNoError(t, err)
		expected, err := verifyFile(newPath)
		testutil.RequireNoError(t, err)
		expected.ProgramVersion, expected.SignerKey = description.ProgramVersion, description.SignerKey
		testutil.RequireEqual(t, "content of "+path, fmt.Sprint(description), fmt.Sprint(expected))
	}
}

func TestOfflineBackupIncludesTheWholeLog(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	_, err := CreateFile(path, func(writer io.Writer) error { return writeFrozenDisk(t, writer, 1) })
	testutil.RequireNoError(t, err)
	for _, path := range []string{path, frozenBackup} {
		description, err := verifyFile(path)
		testutil.RequireNoError(t, err)
		// The disk has applied index 18, commit index 19 and last index 20.
		if description.ClusterID != "frozen" || description.Index != 20 {
			t.Errorf("%s: %+v, expected cluster frozen at index 20", path, description)
		}
	}
}

func TestVerifyRefusesADamagedFile(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	intact, err := os.ReadFile(frozenBackup)
	testutil.RequireNoError(t, err)
	damaged := [][]byte{nil, []byte(unsignedMagic), []byte(signedMagic), append(bytes.Clone(intact), 0), intact[:len(intact)-1]}
	for offset := 0; offset < len(intact); offset += len(intact) / 8 {
		flipped := bytes.Clone(intact)
		flipped[offset] ^= 1
		damaged = append(damaged, flipped, intact[:offset])
	}
	path := filepath.Join(t.TempDir(), "backup")
	for index, content := range damaged {
		testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
		if _, err := verifyFile(path); err == nil ||
			!strings.Contains(err.Error(), "truncated or damaged") && !strings.Contains(err.Error(), "not a backup") {
			t.Errorf("case %d: error = %v, expected a refusal that names the damage", index, err)
		}
	}
}

func TestFailedBackupLeavesNoFile(t *testing.T) {
	directory := t.TempDir()
	for _, write := range []func(io.Writer) error{
		func(writer io.Writer) error { return errors.Join(writeFrozenDisk(t, writer, 1), io.ErrClosedPipe) },
		func(writer io.Writer) error { return writeDirectory(writer, t.TempDir(), frozenSigner) },
		func(io.Writer) error { return nil },
	} {
		_, err := CreateFile(filepath.Join(directory, "backup"), write)
		if entries, _ := os.ReadDir(directory); err == nil || len(entries) > 0 {
			t.Errorf("error = %v and files = %v, expected an error and no file", err, entries)
		}
	}
}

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
		err := writeDirectory(io.Discard, directory, frozenSigner)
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

// FuzzVerify gives each input a correct digest, so that it reaches the parsers behind
// that check. Verify must not panic, and must leave no temporary file.
func FuzzVerify(f *testing.F) {
	intact := testutil.ReadFile(f, frozenBackup)
	body := []byte(intact[len(unsignedMagic) : len(intact)-sha256.Size])
	f.Add(body)
	f.Add(body[:len(body)/2])
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, body []byte) {
		path, directory := writeWithDigest(t, unsignedMagic+string(body), ""), t.TempDir()
		t.Setenv("TMPDIR", directory)
		_, err := verifyFile(path)
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			t.Fatalf("after the result %v the temporary files are %v, expected none", err, entries)
		}
	})
}
