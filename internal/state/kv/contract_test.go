package kv_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/storage/pebblekv"
)

// fixture is a volume and a way to get what a power loss would leave of it.
type fixture struct {
	kv.Volume
	crash func(*rand.Rand) kv.Volume
}

func runOnEachVolume(t *testing.T, test func(*testing.T, fixture)) {
	t.Run("memorykv", func(t *testing.T) {
		volume := memorykv.NewVolume()
		test(t, fixture{volume, func(random *rand.Rand) kv.Volume { return volume.Clone().Crash(random) }})
	})
	t.Run("pebblekv", func(t *testing.T) {
		openVolume := func(fs vfs.FS) kv.Volume {
			volume, err := pebblekv.OpenVolume("/node/data", pebblekv.Options{FS: fs})
			testutil.RequireNoError(t, err)
			t.Cleanup(func() { testutil.RequireNoError(t, volume.Close()) })
			return volume
		}
		fs := vfs.NewCrashableMem()
		test(t, fixture{openVolume(fs), func(*rand.Rand) kv.Volume { return openVolume(fs.CrashClone(vfs.CrashCloneCfg{})) }})
	})
}

func openStore(t *testing.T, volume kv.Volume, name string, profile kv.Profile) kv.Store {
	t.Helper()
	store, err := volume.Open(name, profile)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, store.Close()) })
	return store
}

func requireStores(t *testing.T, volume kv.Volume, expected ...string) {
	t.Helper()
	if names, err := volume.List(); err != nil || !slices.Equal(names, expected) {
		t.Fatalf("stores are %v with error %v, expected %v", names, err, expected)
	}
}

func readContents(t *testing.T, reader kv.Reader) map[string]string {
	t.Helper()
	contents := map[string]string{}
	testutil.RequireNoError(t, reader.Scan(nil, nil, func(key, value []byte) bool {
		contents[string(key)] = string(value)
		return true
	}))
	return contents
}

func requireContents(t *testing.T, reader kv.Reader, expected map[string]string) {
	t.Helper()
	if actual := readContents(t, reader); !maps.Equal(actual, expected) {
		t.Fatalf("contents are %v, expected %v", actual, expected)
	}
}

func drawKey(random *rand.Rand) string { return fmt.Sprintf("%02d", random.IntN(60)) }

// commitRandomBatch returns model with the batch applied.
func commitRandomBatch(t *testing.T, random *rand.Rand, store kv.Store, model map[string]string, sync bool) map[string]string {
	t.Helper()
	next, batch := map[string]string{}, store.NewBatch()
	maps.Copy(next, model)
	for range random.IntN(12) {
		switch key, other := drawKey(random), drawKey(random); random.IntN(20) {
		case 0:
			batch.DeleteRange([]byte(key), []byte(other))
			maps.DeleteFunc(next, func(stored, _ string) bool { return key <= stored && stored < other })
		case 1, 2:
			batch.Delete([]byte(key))
			delete(next, key)
		default:
			next[key] = other[:random.IntN(3)]
			value := []byte(next[key])
			batch.Set([]byte(key), value)
			clear(value) // the batch must have copied it
		}
	}
	requireContents(t, store, model)
	testutil.RequireNoError(t, batch.Commit(sync))
	return next
}

func TestReadsMatchModel(t *testing.T) {
	runOnEachVolume(t, func(t *testing.T, volume fixture) {
		random := rand.New(rand.NewPCG(1, 1))
		store := openStore(t, volume, "a", kv.ProfileState)
		var model map[string]string
		for step := range 300 {
			model = commitRandomBatch(t, random, store, model, false)
			if step%50 == 0 {
				testutil.RequireNoError(t, store.Flush())
			}
			lower := drawKey(random)
			upper := drawKey(random)
			limit := 1 + random.IntN(20)
			value, found, err := store.Get([]byte(lower))
			if expected, exists := model[lower]; err != nil || found != exists || string(value) != expected {
				t.Fatalf("Get(%q) is %q, %v, %v, expected %q, %v", lower, value, found, err, expected, exists)
			}
			expected := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(key string) bool { return key < lower || key >= upper })
			for _, scan := range []func(lower, upper []byte, visit func(key, value []byte) bool) error{store.Scan, store.ScanReverse} {
				var keys []string
				testutil.RequireNoError(t, scan([]byte(lower), []byte(upper), func(key, _ []byte) bool {
					keys = append(keys, string(key))
					return len(keys) < limit
				}))
				if !slices.Equal(keys, expected[:min(limit, len(expected))]) {
					t.Fatalf("scan of [%s, %s) visited %v, expected the first %d of %v", lower, upper, keys, limit, expected)
				}
				slices.Reverse(expected)
			}
		}
	})
}

func TestGetEachVisitsTheExistingKeys(t *testing.T) {
	runOnEachVolume(t, func(t *testing.T, volume fixture) {
		random := rand.New(rand.NewPCG(3, 3))
		store := openStore(t, volume, "a", kv.ProfileState)
		var model map[string]string
		for step := range 200 {
			model = commitRandomBatch(t, random, store, model, false)
			if step%20 == 0 {
				testutil.RequireNoError(t, store.Flush())
			}
			var keys [][]byte
			var expected, actual []string
			for range 30 {
				keys = append(keys, []byte(drawKey(random)[:1+min(random.IntN(10), 1)]))
			}
			if step%2 == 0 {
				slices.SortFunc(keys, bytes.Compare)
			}
			for _, key := range keys {
				if value, exists := model[string(key)]; exists {
					expected = append(expected, string(key)+"="+value)
				}
			}
			snapshot, err := store.NewSnapshot()
			testutil.RequireNoError(t, err)
			limit := 1 + random.IntN(30)
			testutil.RequireNoError(t, snapshot.GetEach(slices.Values(keys), func(key, value []byte) bool {
				actual = append(actual, string(key)+"="+string(value))
				return len(actual) < limit
			}))
			testutil.RequireNoError(t, snapshot.Close())
			if !slices.Equal(actual, expected[:min(limit, len(expected))]) {
				t.Fatalf("GetEach of %q visited %v, expected the first %d of %v", keys, actual, limit, expected)
			}
		}
	})
}

func TestSeekKeysVisitsTheFirstKeyFromEachTarget(t *testing.T) {
	runOnEachVolume(t, func(t *testing.T, volume fixture) {
		store := openStore(t, volume, "a", kv.ProfileState)
		batch := store.NewBatch()
		for _, key := range []byte("abdeikl") {
			batch.Set([]byte{key}, nil)
		}
		testutil.RequireNoError(t, batch.Commit(false))
		snapshot, err := store.NewSnapshot()
		testutil.RequireNoError(t, err)
		defer snapshot.Close()
		for lastKey, expected := range map[byte]string{'i': "bdi", 'z': "bdik"} {
			visited := ""
			testutil.RequireNoError(t, snapshot.SeekKeys([]byte("b"), func(key []byte) []byte {
				visited += string(key)
				if key[0] == lastKey {
					return nil
				}
				return []byte{key[0] + 2}
			}))
			testutil.RequireEqual(t, "visited keys", visited, expected)
		}
	})
}

func TestCrashRetainsPrefixWithAllDurableBatches(t *testing.T) {
	for _, profile := range []kv.Profile{kv.ProfileLog, kv.ProfileState} {
		runOnEachVolume(t, func(t *testing.T, volume fixture) {
			random, store := rand.New(rand.NewPCG(2, 2)), openStore(t, volume, "a", profile)
			candidates := []map[string]string{nil}
			for range 30 {
				durable := random.IntN(4) == 0
				model := commitRandomBatch(t, random, store, candidates[len(candidates)-1], durable && profile == kv.ProfileLog)
				if durable && profile == kv.ProfileState {
					testutil.RequireNoError(t, store.Flush())
				}
				if durable {
					candidates = nil
				}
				candidates = append(candidates, model)
				restarted := openStore(t, volume.crash(random), "a", profile)
				actual := readContents(t, restarted)
				if !slices.ContainsFunc(candidates, func(candidate map[string]string) bool { return maps.Equal(candidate, actual) }) {
					t.Fatalf("contents after the crash are %v, expected one of %v", actual, candidates)
				}
				testutil.RequireNoError(t, restarted.Close())
			}
		})
	}
}

func TestSnapshotOutlivesCloseAndRemove(t *testing.T) {
	runOnEachVolume(t, func(t *testing.T, volume fixture) {
		random := rand.New(rand.NewPCG(3, 3))
		store := openStore(t, volume, "a", kv.ProfileState)
		model := commitRandomBatch(t, random, store, commitRandomBatch(t, random, store, nil, false), false)
		snapshot, err := store.NewSnapshot()
		testutil.RequireNoError(t, err)
		commitRandomBatch(t, random, store, model, false)
		testutil.RequireNoError(t, store.Flush())
		if _, err := volume.Open("a", kv.ProfileState); err == nil || volume.Remove("a") == nil {
			t.Fatal("an open store was opened again or removed")
		}
		if err := store.NewBatch().Commit(true); !errors.Is(err, kv.ErrSyncUnsupported) {
			t.Fatalf("synced commit returned %v", err)
		}
		testutil.RequireNoError(t, store.Close())
		testutil.RequireNoError(t, volume.Remove("a"))
		requireStores(t, volume)
		_, snapshotErr := store.NewSnapshot()
		_, _, getErr := store.Get([]byte("00"))
		for _, err := range []error{snapshotErr, getErr, store.Flush(), store.Export(io.Discard, nil), store.NewBatch().Commit(false)} {
			if !errors.Is(err, kv.ErrClosed) {
				t.Fatalf("closed store returned %v", err)
			}
		}
		requireContents(t, snapshot, model)
		testutil.RequireNoError(t, snapshot.Close())
		requireContents(t, openStore(t, volume, "a", kv.ProfileState), nil)
	})
}

func TestImportIsDurableAndAtomic(t *testing.T) {
	runOnEachVolume(t, func(t *testing.T, volume fixture) {
		random := rand.New(rand.NewPCG(4, 4))
		store := openStore(t, volume, "a", kv.ProfileState)
		var model map[string]string
		for range 20 {
			model = commitRandomBatch(t, random, store, model, false)
		}
		var buffer bytes.Buffer
		testutil.RequireNoError(t, store.Export(&buffer, nil))
		image := buffer.Bytes()
		for offset := len(image) - 1; offset >= 0; offset -= 1 + len(image)/100 {
			damaged := bytes.Clone(image)
			damaged[offset] ^= 1
			if volume.Import("b", bytes.NewReader(damaged)) == nil || volume.Import("b", bytes.NewReader(image[:offset])) == nil {
				t.Fatalf("imported an image that is damaged or truncated at offset %d", offset)
			}
		}
		if volume.Import("a", bytes.NewReader(image)) == nil {
			t.Fatal("import replaced an existing store")
		}
		requireStores(t, volume, "a")

		buffer.WriteString("next")
		testutil.RequireNoError(t, volume.Import("b", &buffer))
		if buffer.String() != "next" {
			t.Fatalf("import left %q unread", buffer.String())
		}
		restarted := volume.crash(random)
		requireStores(t, restarted, "a", "b")
		requireContents(t, openStore(t, restarted, "b", kv.ProfileState), model)
	})
}

func TestEstimateSizeIsProportionalToTheRange(t *testing.T) {
	runOnEachVolume(t, func(t *testing.T, volume fixture) {
		const keyCount, valueSize = 100, 20_000
		store := openStore(t, volume, "a", kv.ProfileState)
		random := rand.NewChaCha8([32]byte{})
		batch, value := store.NewBatch(), make([]byte, valueSize)
		for key := range byte(keyCount) {
			_, _ = random.Read(value)
			batch.Set([]byte{key}, value)
		}
		testutil.RequireNoError(t, errors.Join(batch.Commit(false), store.Flush()))
		for _, upper := range []byte{keyCount / 4, keyCount} {
			size, err := store.EstimateSize([]byte{0}, []byte{upper})
			if expected := uint64(upper) * valueSize; err != nil || size < expected*9/10 || size > expected*11/10 {
				t.Fatalf("size below key %d is %d with error %v, expected about %d", upper, size, err, expected)
			}
		}
	})
}
