package index

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"
	"unsafe"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

// requireMarkedWrites runs write, and fails if it changes a word that it does not pass to the barrier.
func requireMarkedWrites(t *testing.T, x *Index, shadow *memory, write func(*Index)) {
	x.arena.barrier = writeBarrier{isEnabled: true}
	write(x)
	live := x.arena.memory
	for _, region := range live.regions[len(shadow.regions):] {
		shadow.regions = append(shadow.regions, make([]uint64, len(region)))
	}
	for _, written := range x.arena.barrier.written {
		marked := live.findSpan(written.start, written.size)
		copy(shadow.getWords(marked), live.getWords(marked))
	}
	for number, region := range live.regions {
		if !bytes.Equal(getBytes(region), getBytes(shadow.regions[number])) {
			t.Fatalf("a write to region %d lacks a call of markWritten", number)
		}
	}
}

func TestBarrierCoversEveryWrite(t *testing.T) {
	for seed := range uint64(24) {
		for _, appendEntry := range []func() []func(*Index){newHistory(seed).appendEntry, newGraphHistory(seed).appendEntry} {
			x, shadow := New(), &memory{}
			for index := range uint64(600) {
				for _, write := range appendEntry() {
					requireMarkedWrites(t, x, shadow, write)
				}
				if id := newTestID(index/2+1, 0); index%8 == 0 {
					requireMarkedWrites(t, x, shadow, func(x *Index) { x.Remove(id) })
				}
			}
			for x.GetGrantCount() > 0 {
				requireMarkedWrites(t, x, shadow, func(x *Index) { x.Reclaim(startTime.Add(1000*time.Hour), 1) })
			}
		}
	}
}

// copyByCheckpoint calls runBetweenSteps before each step.
func copyByCheckpoint(t *testing.T, x *Index, runBetweenSteps func()) *Index {
	return copyByCheckpointInto(t, New(), x, runBetweenSteps)
}

func copyByCheckpointInto(t *testing.T, empty, x *Index, runBetweenSteps func()) *Index {
	writer := x.StartCheckpoint(4096)
	defer writer.Close()
	var data, manifest []byte
	for manifest == nil {
		runBetweenSteps()
		added, last, err := writer.CopyStep()
		testutil.RequireNoError(t, err)
		data, manifest = append(data, added...), last
	}
	loader := NewCheckpointLoader(empty, bytes.NewReader(data), manifest)
	for shard := range 3 {
		testutil.RequireNoError(t, loader.LoadShard(shard, 3))
	}
	loaded, err := loader.FinishIndex()
	testutil.RequireNoError(t, err)
	return loaded
}

// unsavedFields belong to one process. Addresses and functions are not compared either.
var unsavedFields = []string{
	"_",
	"mappings",
	"barrier",
	"readers",
	"ownReaders",
	"shared", "graphStepCount", "membershipVersion", "lastPath",
	"writerBatch",
	"lastCompletion",
	"emptyCacheVersion",
}

// requireEqualFields finds a field that transcodeManifest lacks.
func requireEqualFields(t *testing.T, path string, actual, expected reflect.Value, visited map[unsafe.Pointer]bool) {
	switch actual.Kind() {
	case reflect.Func, reflect.UnsafePointer:
	case reflect.Pointer:
		testutil.RequireEqual(t, path+" is nil", actual.IsNil(), expected.IsNil())
		if !actual.IsNil() && !visited[actual.UnsafePointer()] {
			visited[actual.UnsafePointer()] = true
			requireEqualFields(t, path, actual.Elem(), expected.Elem(), visited)
		}
	case reflect.Struct:
		if load, isAtomic := reflect.PointerTo(actual.Type()).MethodByName("Load"); isAtomic {
			loadValue := func(v reflect.Value) reflect.Value {
				return load.Func.Call([]reflect.Value{reflect.NewAt(v.Type(), v.Addr().UnsafePointer())})[0]
			}
			requireEqualFields(t, path, loadValue(actual), loadValue(expected), visited)
			return
		}
		for number := range actual.NumField() {
			if name := actual.Type().Field(number).Name; !slices.Contains(unsavedFields, name) {
				requireEqualFields(t, path+"."+name, actual.Field(number), expected.Field(number), visited)
			}
		}
	case reflect.Slice, reflect.Array:
		testutil.RequireEqual(t, "length of "+path, actual.Len(), expected.Len())
		for position := range actual.Len() {
			requireEqualFields(t, path, actual.Index(position), expected.Index(position), visited)
		}
	case reflect.Map:
		testutil.RequireEqual(t, "length of "+path, actual.Len(), expected.Len())
		for _, key := range expected.MapKeys() {
			requireEqualFields(t, path, actual.MapIndex(key), expected.MapIndex(key), visited)
		}
	default:
		if !actual.Equal(expected) {
			t.Fatalf("%s is %v, expected %v", path, actual, expected)
		}
	}
}

func requireEqualIndexes(t *testing.T, actual, expected *Index) {
	requireEqualFields(t, "Index", reflect.ValueOf(actual), reflect.ValueOf(expected), map[unsafe.Pointer]bool{})
}

func TestCheckpointDuringWritesEqualsTheIndexAtItsEnd(t *testing.T) {
	for seed := range uint64(8) {
		for _, appendEntry := range []func() []func(*Index){newHistory(seed).appendEntry, newGraphHistory(seed).appendEntry} {
			x := New()
			for range 20 {
				loaded := copyByCheckpoint(t, x, func() { applyWrites(x, appendEntry()) })
				requireEqualIndexes(t, loaded, x)
				x = loaded
			}
		}
	}
}

// addDelegations adds count grants of one key, all but the first under the first.
func addDelegations(x *Index, count uint64) {
	for index := range count {
		record := model.Record{ID: newTestID(index+1, 0), Subject: "s", Resource: "r", Actions: []string{"a"}, ExpiresAt: startTime}
		if index > 0 {
			record.Parent = newTestID(1, 0)
		}
		x.Add(record)
	}
}

func TestCheckpointHoldsMappedRegionsAndExcessUses(t *testing.T) {
	x := New()
	addDelegations(x, 50_000)
	testutil.RequireEqual(t, "has mapped regions", len(x.arena.memory.mappings) > 0, true)
	requireEqualIndexes(t, copyByCheckpoint(t, x, func() {}), x)
}

func TestLoadedIndexIgnoresAndReplacesEarlierScanCaches(t *testing.T) {
	loaded := copyByCheckpoint(t, New(), func() {})
	emptyVersion := loaded.emptyCacheVersion
	for copiedVersion := range uint64(2 * cacheOwnerCount) {
		var cache scanCache
		cache.version.Store(copiedVersion)
		testutil.RequireEqual(t, fmt.Sprint("hit at version ", copiedVersion), cache.loadResult(&scanResult{}, emptyVersion), false)
		cache.storeResult(&scanResult{}, loaded)
		testutil.RequireEqual(t, "hit after a store", cache.loadResult(&scanResult{}, emptyVersion), true)
	}
}

func TestCheckpointFailsOnceTheBarrierOverflows(t *testing.T) {
	x := New()
	writer := x.StartCheckpoint(4096)
	addDelegations(x, maxWrittenRangeCount/4)
	testutil.RequireEqual(t, "marked ranges", len(x.arena.barrier.written), maxWrittenRangeCount)
	if _, _, err := writer.CopyStep(); !errors.Is(err, ErrWriteRateTooHigh) {
		t.Fatalf("CopyStep returned %v, expected ErrWriteRateTooHigh", err)
	}
}
