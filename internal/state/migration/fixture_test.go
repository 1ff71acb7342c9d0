package migration_test

import (
	"archive/tar"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/storage/pebblekv"
	"polaris.example/grantd/internal/wire"
)

// A fixture is a directory in testdata/format-N.tar.zst, all of whose files the released version of format N has written:
//
//	data/        a data directory, whose log ends with entries that are not applied
//	backup       an offline backup of data/
//	outcomes     for each write of those entries: the entry's index, the index of its outcome, and the reason of its error
//	state        each key and value of the state after those entries
//	audit.jsonl  an export of the audit log in that state
type fixture struct {
	name  string
	files fs.FS
	// volume is a copy of data/ in memory, and stateName the name of its state store.
	volume    *memorykv.Volume
	stateName string
	// outcomes and state are the lines of those files.
	outcomes, state []string
}

// lastReleasedFormat is the newest format with fixtures.
const lastReleasedFormat = migration.Format5

func runForEachRelease(t *testing.T, test func(*testing.T, migration.Format)) {
	for format := migration.Format1; format <= lastReleasedFormat; format++ {
		t.Run(fmt.Sprint("format-", format), func(t *testing.T) { test(t, format) })
	}
}

// getArchivePath returns the archive to which this version adds fixtures of format. The archives of earlier versions never change.
func getArchivePath(format migration.Format) string {
	if format == migration.LatestFormat {
		return fmt.Sprintf("testdata/format-%d.tar.zst", format)
	}
	return fmt.Sprintf("testdata/format-%d.added-in-%d.tar.zst", format, migration.LatestFormat)
}

func readArchive(t *testing.T, path string) fs.FS {
	compressed, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	decompressor, err := zstd.NewReader(bytes.NewReader(compressed))
	testutil.RequireNoError(t, err)
	defer decompressor.Close()
	files, archive := fstest.MapFS{}, tar.NewReader(decompressor)
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return files
		}
		testutil.RequireNoError(t, err)
		content, err := io.ReadAll(archive)
		testutil.RequireNoError(t, err)
		files[header.Name] = &fstest.MapFile{Data: content}
	}
}

var fixturesByFormat = map[migration.Format][]*fixture{}

func getFixtures(t *testing.T, format migration.Format) []*fixture {
	if fixturesByFormat[format] == nil {
		paths, err := filepath.Glob(fmt.Sprintf("testdata/format-%d.*", format))
		testutil.RequireNoError(t, err)
		for _, path := range paths {
			fixturesByFormat[format] = append(fixturesByFormat[format], loadFixtures(t, readArchive(t, path))...)
		}
		if len(paths) == 0 && *candidateDirectory == "" {
			t.Fatalf("format %d has no archive of fixtures", format)
		}
	}
	return fixturesByFormat[format]
}

// listFixtures returns the fixtures of the versions that introduced the formats from first to last.
func listFixtures(t *testing.T, first, last migration.Format) (fixtures []*fixture) {
	for format := first; format <= last; format++ {
		fixtures = append(fixtures, getFixtures(t, format)...)
	}
	return fixtures
}

// loadFixtures returns the fixtures in root, smallest first.
func loadFixtures(t *testing.T, root fs.FS) (fixtures []*fixture) {
	directories, err := fs.ReadDir(root, ".")
	testutil.RequireNoError(t, err)
	for _, directory := range directories {
		f := &fixture{name: directory.Name()}
		f.files, err = fs.Sub(root, f.name)
		testutil.RequireNoError(t, err)
		f.outcomes, f.state = f.readLines(t, "outcomes"), f.readLines(t, "state")
		f.loadVolume(t)
		fixtures = append(fixtures, f)
	}
	slices.SortStableFunc(fixtures, func(a, b *fixture) int { return cmp.Compare(a.countLines(), b.countLines()) })
	return fixtures
}

func (f *fixture) countLines() int { return len(f.outcomes) + len(f.state) }

func (f *fixture) readFile(t *testing.T, name string) []byte {
	content, err := fs.ReadFile(f.files, name)
	testutil.RequireNoError(t, err)
	return content
}

func (f *fixture) readLines(t *testing.T, name string) []string {
	return slices.Collect(strings.Lines(string(f.readFile(t, name))))
}

// loadVolume reads the Pebble stores once, so that each replay only copies memory.
func (f *fixture) loadVolume(t *testing.T) {
	directory := t.TempDir()
	defer os.RemoveAll(directory)
	data, err := fs.Sub(f.files, "data")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.CopyFS(directory, data))
	volume, err := pebblekv.OpenVolume(directory, pebblekv.Options{})
	testutil.RequireNoError(t, err)
	defer volume.Close()
	names, err := volume.List()
	testutil.RequireNoError(t, err)
	f.volume = memorykv.NewVolume()
	for _, name := range names {
		profile := kv.ProfileLog
		if strings.HasPrefix(name, "state-") {
			profile, f.stateName = kv.ProfileState, name
		}
		source, err := volume.Open(name, profile)
		testutil.RequireNoError(t, err)
		target, err := f.volume.Open(name, profile)
		testutil.RequireNoError(t, err)
		batch := target.NewBatch()
		err = source.Scan(nil, nil, func(key, value []byte) bool {
			batch.Set(key, value)
			return true
		})
		testutil.RequireNoError(t, errors.Join(err, batch.Commit(false), target.Flush(), target.Close(), source.Close()))
	}
}

// replay is what this version computes from the unapplied entries of a fixture.
type replay struct {
	outcomes, state []string
	// behaviors has, for each write, its kind, and the reason and the wording of its error.
	behaviors []string
	entries   []*wire.LogEntry
}

// replayLog applies the rest of the log to a copy of the data directory. It calls inspect, unless that is nil, after the last entry.
func (f *fixture) replayLog(t *testing.T, inspect func(*storage.Disk)) (result replay) {
	volume := f.volume.Clone()
	disk, err := storage.Open(volume, storage.Options{Identity: storage.Identity{ClusterID: "frozen", Node: "a1"}, FlushSize: 1})
	testutil.RequireNoError(t, err)
	metadata := disk.GetMetadata()
	metadata.Commit, _ = disk.LastIndex()
	_, err = disk.Save(metadata, nil, true)
	testutil.RequireNoError(t, err)
	for index := disk.GetMachine().GetSummary().Index + 1; index <= metadata.Commit; index++ {
		result.applyEntry(t, disk, index)
	}
	if inspect != nil {
		inspect(disk)
	}
	testutil.RequireNoError(t, errors.Join(disk.Compact(math.MaxUint64), disk.Close()))

	store, err := volume.Open(f.stateName, kv.ProfileState)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, store.Scan(nil, nil, func(key, value []byte) bool {
		result.state = append(result.state, fmt.Sprintf("%+q %+q\n", key, value))
		return true
	}))
	return result
}

// messageValuePattern matches the quoted names, IDs and numbers in the message of an error.
var messageValuePattern = regexp.MustCompile(`"[^"]*"|\S*\d\S*`)

func (r *replay) applyEntry(t *testing.T, disk *storage.Disk, index uint64) {
	entries, err := disk.Entries(index, index+1, math.MaxUint64)
	testutil.RequireNoError(t, err)
	entry, err := storage.DecodeEntryData(entries[0])
	testutil.RequireNoError(t, err)
	applied, err := disk.Apply(entries)
	testutil.RequireNoError(t, err)
	r.entries = append(r.entries, entry)
	for proposalIndex, proposal := range entry.GetProposals() {
		for writeIndex, write := range proposal.Writes {
			result := applied.Results[proposalIndex].Writes[writeIndex]
			r.outcomes = append(r.outcomes, fmt.Sprintln(index, result.Index, result.GetError().GetReason()))
			r.behaviors = append(
				r.behaviors,
				fmt.Sprintf("%T %s %s", write.Operation, result.GetError().GetReason(), result.GetError().GetMetadata()["field"]),
				messageValuePattern.ReplaceAllString(result.GetError().GetMessage(), ""),
			)
		}
	}
}

// compareReplay returns the first difference between actual and what the released version computed, or nil.
func (f *fixture) compareReplay(actual replay) error {
	return cmp.Or(compareLines(f.name+"/outcomes", actual.outcomes, f.outcomes), compareLines(f.name+"/state", actual.state, f.state))
}

func compareLines(path string, actual, expected []string) error {
	for index := range min(len(actual), len(expected)) {
		if actual[index] != expected[index] && !areEqualOutcomes(actual[index], expected[index]) {
			return fmt.Errorf("%s:%d: the replay has\n%.900sand the released version\n%.900s", path, index+1, actual[index], expected[index])
		}
	}
	if len(actual) != len(expected) {
		return fmt.Errorf("%s: the replay has %d lines, and the released version %d", path, len(actual), len(expected))
	}
	return nil
}

// areEqualOutcomes reports whether two lines of a state have the same stored outcome. Its error's metadata is encoded in any order.
func areEqualOutcomes(lines ...string) bool {
	var keys [2]string
	var outcomes [2]wire.StoredOutcome
	for index, line := range lines {
		var value []byte
		if _, err := fmt.Sscanf(line, "%q %q", &keys[index], &value); err != nil || outcomes[index].UnmarshalVT(value) != nil {
			return false
		}
	}
	return keys[0] == keys[1] && keys[0][0] == keyspace.PrefixOutcome && proto.Equal(&outcomes[0], &outcomes[1])
}

// findDependentFixture returns the first of fixtures whose replay differs if rule is inverted in format, or nil.
func findDependentFixture(t *testing.T, fixtures []*fixture, rule *migration.Rule, format migration.Format) *fixture {
	defer migration.InvertRule(rule, format)()
	for _, f := range fixtures {
		if f.compareReplay(f.replayLog(t, nil)) != nil {
			return f
		}
	}
	return nil
}
