package migration_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/storage"
)

var candidateDirectory = flag.String("candidates", "", "the directory in which testdata/generate has left the fixtures of one release")

// maxBehaviorLineCount limits the size of a fixture that is selected only for the outcome of a write.
const maxBehaviorLineCount = 150

// TestSelectFixtures is the last step of testdata/generate. It compares the replay of every candidate with its release.
// It then adds to the archive the smallest candidates for the rules, the outcomes of writes and the fields that no fixture has yet.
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
		selected := slices.Clone(getFixtures(t, format))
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
		if format == migration.LatestFormat {
			selected = addNewBehaviors(t, listFixtures(t, format-1, format-1), selected, candidates)
		}
		t.Logf("added %d of %d candidates to %d fixtures", len(selected)-previousCount, len(candidates), previousCount)
		if archived := selected[previousCount:]; len(archived) > 0 {
			if _, err := os.Stat(getArchivePath(format)); err == nil {
				archived = append(loadFixtures(t, readArchive(t, getArchivePath(format))), archived...)
			}
			writeArchive(t, getArchivePath(format), archived)
		}
	})
}

// appendFieldNames appends the name of each field that is set in message or in a message within it, with the value of an enum.
func appendFieldNames(names []string, message protoreflect.Message) []string {
	_ = protorange.Range(message, func(path protopath.Values) error { // The callback returns no error.
		last := path.Index(-1)
		if field := last.Step.FieldDescriptor(); field != nil {
			number, _ := last.Value.Interface().(protoreflect.EnumNumber)
			names = append(names, fmt.Sprint(field.FullName(), " ", number))
		}
		return nil
	})
	return names
}

// listStoredFields names the fields of the fixture's audit records, and each kind of key with the field numbers of its values.
func (f *fixture) listStoredFields(t *testing.T) (names []string) {
	decoder := audit.NewDecoder(bytes.NewReader(f.readFile(t, "audit.jsonl")))
	for record, err := decoder.Decode(); err == nil; record, err = decoder.Decode() {
		for _, name := range appendFieldNames(nil, record.ProtoReflect()) {
			names = append(names, "audit "+name)
		}
	}
	for _, line := range f.state {
		var key, value []byte
		_, err := fmt.Sscanf(line, "%q %q", &key, &value)
		testutil.RequireNoError(t, err)
		kind := key[:1]
		if key[0] == keyspace.PrefixProvisioning || key[0] == keyspace.PrefixMetadata {
			kind = key[:2]
		}
		// The digest is the only value that is not a message.
		for names = append(names, string(kind)); len(value) > 0 && string(kind) != "md"; {
			number, _, size := protowire.ConsumeField(value)
			if size < 0 {
				break
			}
			names, value = append(names, fmt.Sprintf("%s %d", kind, number)), value[size:]
		}
	}
	return names
}

// addNewBehaviors appends to selected the candidates with a behavior or a stored field that neither earlier nor selected has.
func addNewBehaviors(t *testing.T, earlier, selected, candidates []*fixture) []*fixture {
	isCovered := map[string]bool{}
	coverBehaviors := func(f *fixture) (hasNew bool) {
		previousCount := len(isCovered)
		replayed := f.replayLog(t, nil)
		behaviors := append(f.listStoredFields(t), replayed.behaviors...)
		for _, entry := range replayed.entries {
			behaviors = appendFieldNames(behaviors, entry.ProtoReflect())
		}
		for _, behavior := range behaviors {
			isCovered[behavior] = true
		}
		return len(isCovered) > previousCount
	}
	for _, f := range slices.Concat(earlier, selected) {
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
