package migration_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/storage"
)

var candidateDirectory = flag.String("candidates", "", "the directory in which testdata/generate has left the fixtures of one release")

// maxBehaviorLineCount limits the size of a fixture that is selected only for the outcome of a write.
const maxBehaviorLineCount = 150

// TestSelectFixtures is the last step of testdata/generate. It compares the replay of every candidate with its release.
// It then adds to the archive the smallest candidates for the rules, and for the outcomes of writes, that no fixture has yet.
func TestSelectFixtures(t *testing.T) {
	if *candidateDirectory == "" {
		t.Skip("-candidates is not set")
	}
	runForEachRelease(t, func(t *testing.T, format migration.Format) {
		candidates := loadFixtures(t, os.DirFS(*candidateDirectory))
		candidates = slices.DeleteFunc(candidates, func(f *fixture) bool {
			err := f.compareReplay(f.replayLog(t, func(disk *storage.Disk) { f.verifyAuditExport(t, disk) }))
			if err != nil {
				t.Error(err)
			}
			return err != nil
		})
		var selected []*fixture
		if _, err := os.Stat(getArchivePath(format)); err == nil {
			selected = getFixtures(t, format)
		}
		previousCount := len(selected)
		for earlier := format; earlier >= migration.Format1; earlier-- {
			for _, rule := range migration.ListRules() {
				existing := append(listFixtures(t, earlier, format-1), selected...)
				if !migration.IsAtBoundary(rule, earlier) || findDependentFixture(t, existing, rule, earlier) != nil {
					continue
				}
				if f := findDependentFixture(t, candidates, rule, earlier); f != nil {
					selected = append(selected, f)
				} else {
					t.Logf("no history of format %d depends on %s", earlier, rule)
				}
			}
		}
		if format == lastReleasedFormat {
			selected = addNewBehaviors(t, selected, candidates)
		}
		t.Logf("added %d of %d candidates to %d fixtures", len(selected)-previousCount, len(candidates), previousCount)
		if len(selected) > previousCount {
			writeArchive(t, getArchivePath(format), selected)
		}
	})
}

func addNewBehaviors(t *testing.T, selected, candidates []*fixture) []*fixture {
	isCovered := map[string]bool{}
	coverBehaviors := func(f *fixture) (hasNew bool) {
		previousCount := len(isCovered)
		for _, behavior := range f.replayLog(t, nil).behaviors {
			isCovered[behavior] = true
		}
		return len(isCovered) > previousCount
	}
	for _, f := range selected {
		coverBehaviors(f)
	}
	for _, f := range candidates {
		if f.countLines() <= maxBehaviorLineCount && coverBehaviors(f) {
			selected = append(selected, f)
		}
	}
	return selected
}

func writeArchive(t *testing.T, archivePath string, fixtures []*fixture) {
	var compressed bytes.Buffer
	compressor, err := zstd.NewWriter(&compressed, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	testutil.RequireNoError(t, err)
	archive := tar.NewWriter(compressor)
	for _, f := range fixtures {
		testutil.RequireNoError(t, fs.WalkDir(f.files, ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content := f.readFile(t, name)
			headerErr := archive.WriteHeader(&tar.Header{Name: path.Join(f.name, name), Mode: 0o644, Size: int64(len(content))})
			_, err = archive.Write(content)
			return errors.Join(headerErr, err)
		}))
	}
	testutil.RequireNoError(t, errors.Join(archive.Close(), compressor.Close()))
	testutil.RequireNoError(t, os.WriteFile(archivePath, compressed.Bytes(), 0o600))
}
