package storage_test

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/groupload"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/checkpoint"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

var checkpointSubjects = []string{"alice", "bob", "carol"}

// checkpointFixture is a disk with an index checkpoint, under random writes of all kinds.
type checkpointFixture struct {
	*testing.T
	random    *rand.Rand
	generator *groupload.Generator
	now       time.Time
	volume    *memorykv.Volume
	files     *vfs.MemFS
	options   checkpoint.Options
	spareSize int64
	// fileError fails every operation on files while it is set.
	fileError error
	disk      *storage.Disk
}

func newCheckpointFixture(t *testing.T, seed uint64) *checkpointFixture {
	f := &checkpointFixture{
		T: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1_800_000_000, 0),
		volume: memorykv.NewVolume(), files: vfs.NewMem(), spareSize: math.MaxInt64,
	}
	f.generator = groupload.NewGenerator(f.random, checkpointSubjects, checkpointSubjects)
	f.options = checkpoint.Options{
		GetSpareSize:   func() int64 { return f.spareSize },
		MinGrantCount:  1,
		MinChangesSize: 8 << 10,
		StepSize:       4096,
	}
	f.openDisk()
	commitEntries(
		t,
		f.disk,
		newFoundingEntry(),
		newEntry(2, 1, storage.EncodeEntryData(&wire.LogEntry{ClusterFormat: uint32(tables.Format2)})),
	)
	f.commitWrites(100)
	return f
}

// openDisk reports whether the index came from the checkpoint.
func (f *checkpointFixture) openDisk() bool {
	var log bytes.Buffer
	f.options.FS = errorfs.Wrap(f.files, errorfs.InjectorFunc(func(errorfs.Op) error { return f.fileError }))
	f.disk = openDisk(
		f,
		f.volume,
		storage.Options{Checkpoint: f.options, FlushSize: 4 << 10, Logger: slog.New(slog.NewTextHandler(&log, nil))},
	)
	return strings.Contains(log.String(), "loaded the check index")
}

func (f *checkpointFixture) commitWrites(count int) {
	for range count {
		if f.now = f.now.Add(time.Duration(f.random.IntN(100)) * time.Millisecond); f.random.IntN(300) == 0 {
			f.now = f.now.Add(45 * time.Minute)
		}
		step, nanos := f.generator.DrawStep(), f.now.UnixNano()
		_, operationID := writekind.GetRequest(step.Write)
		*operationID = newOperationID(f.now, f.random)
		data := encodeLogEntry(&wire.LogEntry{
			Proposals: []*wire.Proposal{newProposal(cmp.Or(step.Caller, "admin"), step.Write)},
			Clock: &wire.ClockRecord{
				EarliestUnixNanos: nanos,
				LatestUnixNanos:   nanos,
				Evidence:          []*wire.Evidence{{Observation: &wire.Observation{}}},
			},
		})
		applied := commitEntries(f, f.disk, newEntry(f.disk.GetMachine().GetSummary().Index+1, 1, data))
		if result := applied.Results[0].Writes[0]; result.Error == nil {
			f.generator.ObserveResult(step.Write, result)
		}
	}
}

// restartAndCompare is openDisk after a crash. It requires the decisions of an index that is rebuilt from the same state.
func (f *checkpointFixture) restartAndCompare() (isLoaded bool) {
	f.volume = f.volume.Crash(f.random)
	rebuilt := openDisk(f, f.volume.Clone(), storage.Options{})
	isLoaded = f.openDisk()
	f.compareDecisions(rebuilt.GetMachine())
	for _, disk := range []*storage.Disk{f.disk, rebuilt} {
		_, err := disk.ApplyCommitted()
		testutil.RequireNoError(f, err)
	}
	f.compareDecisions(rebuilt.GetMachine())
	return isLoaded
}

func decideAtFloor(machine *state.Machine, query model.Query) model.Decision {
	summary := machine.GetSummary()
	at, interval := model.Horizon{Index: summary.Index, Floor: summary.Floor}, model.Interval{Earliest: summary.Floor, Latest: summary.Floor}
	decision := machine.GetIndex().Decide(query, at, interval)
	decision.ChangedIndex = 0 // It depends on what has been reclaimed.
	return decision
}

func (f *checkpointFixture) compareDecisions(rebuilt *state.Machine) {
	for range 200 {
		query := groupload.DrawQuery(f.random, checkpointSubjects)
		if actual, expected := decideAtFloor(f.disk.GetMachine(), query), decideAtFloor(rebuilt, query); actual != expected {
			f.Fatalf("%v is %+v, but the rebuilt index decides %+v", query, actual, expected)
		}
	}
}

func (f *checkpointFixture) listFiles() string {
	names, err := f.files.List("")
	testutil.RequireNoError(f, err)
	return strings.Join(names, " ")
}

// readCheckpoint returns nil if there is none.
func (f *checkpointFixture) readCheckpoint() []byte {
	file, err := f.files.Open(checkpoint.FileName)
	if err != nil {
		return nil
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	testutil.RequireNoError(f, err)
	return content
}

func (f *checkpointFixture) writeCheckpoint(content []byte) {
	file, err := f.files.Create(checkpoint.FileName, vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(f, err)
	defer file.Close()
	_, err = file.Write(bytes.Clone(content))
	testutil.RequireNoError(f, err)
}

// damageCheckpoint flips a bit, truncates the file, or replaces a suffix by that of earlier.
func (f *checkpointFixture) damageCheckpoint(earlier []byte) {
	content := f.readCheckpoint()
	if len(content) == 0 {
		return
	}
	switch offset := f.random.IntN(len(content)); f.random.IntN(4) {
	case 0:
		content[offset] ^= 1 << f.random.IntN(8)
	case 1:
		content = content[:offset]
	case 2:
		content = append(content[:offset], earlier[min(offset, len(earlier)):]...)
	default:
		content = earlier
	}
	f.writeCheckpoint(content)
}

func (f *checkpointFixture) completeCheckpoint() {
	for range 200 {
		f.disk.AdvanceCheckpoint()
		testutil.RequireNoError(f, f.disk.Compact(math.MaxUint64))
	}
}

func TestIndexAfterRandomCrashesDecidesAsARebuiltOne(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f, restartCounts := newCheckpointFixture(t, seed), map[bool]int{}
			earlierVolume, earlierCheckpoint := f.volume.Clone(), f.readCheckpoint()
			for range 40 {
				for range f.random.IntN(150) {
					f.commitWrites(f.random.IntN(3))
					if f.disk.AdvanceCheckpoint(); f.random.IntN(10) == 0 {
						f.commitWrites(1)
						testutil.RequireNoError(t, f.disk.Compact(math.MaxUint64))
					}
				}
				switch f.random.IntN(8) {
				case 0:
					testutil.RequireNoError(t, f.disk.Close())
				case 1:
					f.damageCheckpoint(earlierCheckpoint)
				case 2:
					f.volume, earlierVolume = earlierVolume, f.volume.Clone() // The history forks.
				case 3:
					earlierVolume, earlierCheckpoint = f.volume.Clone(), f.readCheckpoint()
				}
				restartCounts[f.restartAndCompare()]++
			}
			if restartCounts[true] < 15 || restartCounts[false] == 0 {
				t.Errorf("%d restarts used the checkpoint and %d did not, expected at least 15 and 1", restartCounts[true], restartCounts[false])
			}
		})
	}
}

func TestUnusableCheckpointIsDeletedAndTheIndexRebuilt(t *testing.T) {
	flipBit := func(getOffset func(size int) int) func(*checkpointFixture) {
		return func(f *checkpointFixture) {
			content := f.readCheckpoint()
			content[getOffset(len(content))] ^= 0x80
			f.writeCheckpoint(content)
		}
	}
	for name, invalidate := range map[string]func(*checkpointFixture){
		"empty":            func(f *checkpointFixture) { f.writeCheckpoint(nil) },
		"corrupt header":   flipBit(func(int) int { return 0 }),
		"corrupt memory":   flipBit(func(int) int { return 100 }),
		"corrupt change":   flipBit(func(size int) int { return size - 50 }),
		"other executable": func(f *checkpointFixture) { f.options.ExecutableHash++ },
		"other history": func(f *checkpointFixture) {
			other := newCheckpointFixture(f.T, 2)
			other.commitWrites(10)
			testutil.RequireNoError(f, other.disk.Close())
			f.files = other.files
		},
		"behind the state": func(f *checkpointFixture) {
			stale := f.readCheckpoint()
			f.openDisk()
			f.commitWrites(50)
			testutil.RequireNoError(f, f.disk.Close())
			f.writeCheckpoint(stale)
		},
		"ahead of the state": func(f *checkpointFixture) { f.volume = newCheckpointFixture(f.T, 1).volume },
	} {
		t.Run(name, func(t *testing.T) {
			f := newCheckpointFixture(t, 1)
			f.commitWrites(5)
			f.completeCheckpoint()
			f.commitWrites(5)
			testutil.RequireNoError(t, f.disk.Close())
			testutil.RequireEqual(t, "the intact checkpoint is loaded", f.restartAndCompare(), true)
			testutil.RequireNoError(t, f.disk.Close())
			invalidate(f)
			testutil.RequireEqual(t, "the unusable checkpoint is loaded", f.restartAndCompare(), false)
			testutil.RequireEqual(t, "files", f.listFiles(), "")
		})
	}
}

func TestInstalledImageGetsItsOwnCheckpoint(t *testing.T) {
	f, source := newCheckpointFixture(t, 1), newCheckpointFixture(t, 2)
	f.completeCheckpoint()
	testutil.RequireNoError(t, installTransfer(f.disk, encodeTransfer(t, source.disk, f.disk)))
	testutil.RequireEqual(t, "files", f.listFiles(), "")
	f.completeCheckpoint()
	testutil.RequireEqual(t, "the checkpoint is loaded", f.restartAndCompare(), true)
	f.compareDecisions(source.disk.GetMachine())
}

func TestCheckpointTakesOnlySpareDiskSpace(t *testing.T) {
	f := newCheckpointFixture(t, 1)
	for _, step := range []struct {
		spareSize     int64
		expectedFiles string
	}{{1000, ""}, {1 << 20, checkpoint.FileName}, {0, checkpoint.FileName}, {-1, ""}} {
		f.spareSize = step.spareSize
		f.completeCheckpoint()
		testutil.RequireEqual(t, fmt.Sprint("files with a spare size of ", step.spareSize), f.listFiles(), step.expectedFiles)
	}
}

func TestCheckpointErrorsFailNoWrite(t *testing.T) {
	f := newCheckpointFixture(t, 1)
	f.completeCheckpoint()
	f.fileError = errorfs.ErrInjected
	f.commitWrites(50)
	f.completeCheckpoint()
	testutil.RequireEqual(t, "the unreadable checkpoint is loaded", f.restartAndCompare(), false)
	f.fileError = nil
	f.completeCheckpoint()
	testutil.RequireEqual(t, "the next checkpoint is loaded", f.restartAndCompare(), true)
}

func TestCheckpointRunsConcurrentlyWithApplyAndChecks(t *testing.T) {
	f := newCheckpointFixture(t, 1)
	var isStopped atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for !isStopped.Load() {
			f.disk.AdvanceCheckpoint()
		}
	})
	group.Go(func() {
		for random := rand.New(rand.NewPCG(1, 1)); !isStopped.Load(); {
			decideAtFloor(f.disk.GetMachine(), groupload.DrawQuery(random, checkpointSubjects))
		}
	})
	for range 100 {
		f.commitWrites(20)
		testutil.RequireNoError(t, f.disk.Compact(math.MaxUint64))
	}
	isStopped.Store(true)
	group.Wait()
	testutil.RequireNoError(t, f.disk.Close())
	testutil.RequireEqual(t, "the checkpoint is loaded", f.restartAndCompare(), true)
}
