package backup

// The script "generate" adds this file to the source of each released version. That version then turns each
// recorded history into a fixture in $FIXTURE_DIRECTORY, with the files that ../fixture_test.go describes.

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/pebblekv"
	"polaris.example/grantd/internal/wire"
)

var fixtureIdentity = storage.Identity{ClusterID: "frozen", Node: "a1"}

type recordedStep struct {
	Before, After                string
	Entries                      [][]byte
	Admin                        []byte
	LastCorrectTime, PresentTime int64
}

// readHistories returns the steps that lead to each final state in the file at path.
func readHistories(t *testing.T, path string) (histories [][]recordedStep) {
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	steps, isContinued := map[string]recordedStep{}, map[string]bool{}
	for decoder := gob.NewDecoder(bytes.NewReader(content)); ; {
		var step recordedStep
		if err = decoder.Decode(&step); err == io.EOF {
			break
		}
		testutil.RequireNoError(t, err)
		steps[step.After], isContinued[step.Before] = step, true
	}
	for last := range steps {
		var history []recordedStep
		for fingerprint := last; fingerprint != "" && !isContinued[last]; fingerprint = steps[fingerprint].Before {
			history = append(history, steps[fingerprint])
		}
		if slices.Reverse(history); len(history) > 1 {
			histories = append(histories, history)
		}
	}
	return histories
}

// limitFormat lowers a field of message, if this version has it, to this version's format.
func limitFormat(message proto.Message, name protoreflect.Name) (isSet bool) {
	reflected := message.ProtoReflect()
	field := reflected.Descriptor().Fields().ByName(name)
	if isSet = field != nil && reflected.Has(field); isSet {
		reflected.Set(field, protoreflect.ValueOfUint32(min(uint32(reflected.Get(field).Uint()), storage.FormatVersion)))
	}
	return isSet
}

// convertEntry omits what this version could not have proposed. An invalid write becomes empty, so that the others keep their positions.
// Unknown fields outside the writes stay, because a leader of a later version sets them during a rolling upgrade.
func convertEntry(t *testing.T, encoded []byte) (converted []byte) {
	entry := &wire.LogEntry{}
	if proto.Unmarshal(encoded, entry) != nil {
		t.Skip("a string is not UTF-8")
	}
	if storage.FormatVersion == 1 {
		// Version 0.1.0 does not know the fields that name a format, and must not pass them on.
		testutil.RequireNoError(t, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, entry))
	}
	if limitFormat(entry, "cluster_format") {
		converted = []byte{0}
	}
	for _, proposal := range entry.Proposals {
		limitFormat(proposal, "format")
		for _, write := range proposal.Writes {
			encodedWrite, _ := write.MarshalVT()
			testutil.RequireNoError(t, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encodedWrite, write))
			if state.ValidateWrite(write) != nil {
				write.Reset()
			}
		}
	}
	encoded, err := entry.MarshalVT()
	testutil.RequireNoError(t, err)
	return append(converted, encoded...)
}

func useFixtureDisk(t *testing.T, directory string, use func(*storage.Disk)) {
	volume, err := pebblekv.OpenVolume(directory, pebblekv.Options{})
	testutil.RequireNoError(t, err)
	defer volume.Close()
	disk, err := storage.Open(volume, storage.Options{Identity: fixtureIdentity, FlushSize: 1, Random: rand.NewChaCha8([32]byte{})})
	testutil.RequireNoError(t, err)
	defer disk.Close()
	use(disk)
}

func appendEntries(t *testing.T, disk *storage.Disk, payloads [][]byte) {
	index, _ := disk.LastIndex()
	var entries []*raftpb.Entry
	for _, payload := range payloads {
		index++
		entries = append(entries, &raftpb.Entry{Index: new(index), Term: new(uint64(1)), Type: raftpb.EntryNormal.Enum(), Data: payload})
	}
	metadata := storage.Metadata{RaftID: 1, Condition: wire.DiskCondition_DISK_INTACT, Term: 1, Commit: disk.GetMetadata().Commit}
	_, err := disk.Save(metadata, entries, true)
	testutil.RequireNoError(t, err)
}

// applyLog commits the whole log, applies it one entry at a time, flushes the state, and returns a line for each write.
func applyLog(t *testing.T, disk *storage.Disk) (outcomes []byte) {
	metadata := disk.GetMetadata()
	metadata.Commit, _ = disk.LastIndex()
	_, err := disk.Save(metadata, nil, true)
	testutil.RequireNoError(t, err)
	for index := disk.GetMachine().GetSummary().Index + 1; index <= metadata.Commit; index++ {
		entries, err := disk.Entries(index, index+1, math.MaxUint64)
		testutil.RequireNoError(t, err)
		applied, err := disk.Apply(entries)
		testutil.RequireNoError(t, err)
		for _, result := range applied.Results {
			for _, write := range result.Writes {
				outcomes = fmt.Appendln(outcomes, index, write.Index, write.GetError().GetReason())
			}
		}
	}
	testutil.RequireNoError(t, disk.Compact(math.MaxUint64))
	return outcomes
}

func exportAudit(t *testing.T, disk *storage.Disk) []byte {
	reader, err := disk.GetMachine().NewReader()
	testutil.RequireNoError(t, err)
	defer reader.Close()
	var export bytes.Buffer
	for request := (&pb.ExportAuditRequest{}); ; {
		page, err := reader.ExportAudit(&wire.Caller{Subject: "admin"}, request)
		if err != nil {
			t.Skip("the subject admin cannot export: ", err)
		}
		if len(page.Records) == 0 {
			return export.Bytes()
		}
		for _, record := range page.Records {
			testutil.RequireNoError(t, audit.WriteRecord(&export, record))
			request.StartSequence = record.Sequence + 1
		}
	}
}

func dumpState(t *testing.T, directory string) (dump []byte) {
	paths, _ := filepath.Glob(directory + "/state-*")
	volume, err := pebblekv.OpenVolume(directory, pebblekv.Options{})
	testutil.RequireNoError(t, err)
	defer volume.Close()
	store, err := volume.Open(filepath.Base(paths[0]), kv.ProfileState)
	testutil.RequireNoError(t, err)
	defer store.Close()
	testutil.RequireNoError(t, store.Scan(nil, nil, func(key, value []byte) bool {
		dump = fmt.Appendf(dump, "%+q %+q\n", key, value)
		return true
	}))
	return dump
}

// writeFixture applies the first entry, or all up to the last restore, and leaves the others in the log.
func writeFixture(t *testing.T, history []recordedStep, outputDirectory string) {
	directory := t.TempDir()
	var payloads [][]byte
	for stepIndex, step := range history {
		for _, entry := range step.Entries {
			payloads = append(payloads, convertEntry(t, entry))
		}
		if stepIndex > 0 && step.Admin == nil {
			continue
		}
		useFixtureDisk(t, directory, func(disk *storage.Disk) {
			appendEntries(t, disk, payloads)
			applyLog(t, disk)
			if payloads = nil; step.Admin == nil {
				return
			}
			restore := state.Restore{Nodes: disk.GetMachine().GetSummary().Nodes, Admin: &wire.Caller{}}
			testutil.RequireNoError(t, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(step.Admin, restore.Admin))
			// JSON skips PresentTime in version 0.1.0, which lacks that field.
			times := fmt.Appendf(nil, `{"LastCorrectTime": %d, "PresentTime": %d}`, step.LastCorrectTime, step.PresentTime)
			testutil.RequireNoError(t, json.Unmarshal(times, &restore))
			if _, err := disk.Restore(restore); err != nil {
				t.Skip("this version refuses the restore: ", err)
			}
		})
	}
	useFixtureDisk(t, directory, func(disk *storage.Disk) { appendEntries(t, disk, payloads) })

	replayDirectory, files := t.TempDir(), map[string][]byte{}
	testutil.RequireNoError(t, os.CopyFS(replayDirectory, os.DirFS(directory)))
	var backup bytes.Buffer
	testutil.RequireNoError(t, writeDirectory(&backup, replayDirectory, fixtureIdentity))
	useFixtureDisk(t, replayDirectory, func(disk *storage.Disk) {
		files["outcomes"] = applyLog(t, disk)
		files["audit.jsonl"] = exportAudit(t, disk)
	})
	files["backup"], files["state"] = backup.Bytes(), dumpState(t, replayDirectory)
	testutil.RequireNoError(t, os.CopyFS(filepath.Join(outputDirectory, "data"), os.DirFS(directory)))
	for name, content := range files {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(outputDirectory, name), content, 0o600))
	}
}

func TestWriteFixtures(t *testing.T) {
	paths, _ := filepath.Glob(os.Getenv("HISTORY_DIRECTORY") + "/steps-*")
	historiesByName := map[string][]recordedStep{}
	for _, path := range paths {
		for _, history := range readHistories(t, path) {
			historiesByName[fmt.Sprintf("%.5x", sha256.Sum256([]byte(history[len(history)-1].After)))] = history
		}
	}
	for name, history := range historiesByName {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			writeFixture(t, history, filepath.Join(os.Getenv("FIXTURE_DIRECTORY"), name))
		})
	}
}
