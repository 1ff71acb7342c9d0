package pebblekv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/wire/frame"
)

func openTestStore(t *testing.T, directory string, options Options, profile kv.Profile) (*Volume, kv.Store) {
	t.Helper()
	volume, err := OpenVolume(directory, options)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, volume.Close()) })
	store, err := volume.Open("a", profile)
	testutil.RequireNoError(t, err)
	return volume, store
}

// commitValue stores 4 KiB of incompressible data.
func commitValue(store kv.Store, key int, sync bool) error {
	value := make([]byte, 4<<10)
	_, _ = rand.NewChaCha8([32]byte{byte(key)}).Read(value)
	batch := store.NewBatch()
	batch.Set(fmt.Appendf(nil, "%04d", key), value)
	return batch.Commit(sync)
}

func TestDeviceFailureIsNeverAcknowledged(t *testing.T) {
	faults := map[syscall.Errno][]errorfs.OpKind{
		syscall.EIO:    {errorfs.OpFileSync, errorfs.OpFileSyncData},
		syscall.ENOSPC: {errorfs.OpFileWrite, errorfs.OpFileWriteAt},
	}
	for errno, kinds := range faults {
		for _, profile := range []kv.Profile{kv.ProfileLog, kv.ProfileState} {
			t.Run(fmt.Sprintf("%v/profile=%d", errno, profile), func(t *testing.T) {
				t.Parallel()
				fault := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if slices.Contains(kinds, operation.Kind) {
						return errno
					}
					return nil
				})}
				fatal, returned := make(chan error, 8), make(chan error, 1)
				options := Options{FS: errorfs.Wrap(vfs.NewMem(), fault), OnFatal: func(err error) { fatal <- err }}
				_, store := openTestStore(t, "/data", options, profile)
				fault.On()
				go func() {
					err := commitValue(store, 1, profile == kv.ProfileLog)
					if profile == kv.ProfileState {
						err = errors.Join(err, store.Flush())
					}
					returned <- err
				}()
				select {
				case err := <-returned:
					t.Fatalf("write returned %v, expected a call of OnFatal", err)
				case err := <-fatal:
					if errors.Is(err, kv.ErrCorrupt) || !strings.Contains(err.Error(), errno.Error()) {
						t.Fatalf("OnFatal received %v, expected %v", err, errno)
					}
				}
				select {
				case err := <-returned:
					t.Fatalf("write returned %v after OnFatal", err)
				case <-time.After(100 * time.Millisecond):
				}
			})
		}
	}
}

// findLargestFile returns the largest file of store "a" that matches pattern.
func findLargestFile(t *testing.T, directory, pattern string) (path string, contents []byte) {
	t.Helper()
	candidates, err := filepath.Glob(filepath.Join(directory, "a", pattern))
	testutil.RequireNoError(t, err)
	for _, candidate := range candidates {
		data, err := os.ReadFile(candidate)
		testutil.RequireNoError(t, err)
		if len(data) >= len(contents) {
			path, contents = candidate, data
		}
	}
	return path, contents
}

func flipBit(t *testing.T, directory, pattern string) {
	t.Helper()
	path, contents := findLargestFile(t, directory, pattern)
	contents[len(contents)/2] ^= 1
	testutil.RequireNoError(t, os.WriteFile(path, contents, 0o600))
}

// createFilledStore returns a volume whose closed store "a" holds 64 durable values.
func createFilledStore(t *testing.T, profile kv.Profile) (*Volume, string) {
	directory := t.TempDir()
	volume, store := openTestStore(t, directory, Options{}, profile)
	for key := range 64 {
		testutil.RequireNoError(t, commitValue(store, key, profile == kv.ProfileLog))
	}
	if profile == kv.ProfileState {
		testutil.RequireNoError(t, store.Flush())
	}
	testutil.RequireNoError(t, store.Close())
	return volume, directory
}

func requireCorrupt(t *testing.T, volume *Volume, profile kv.Profile) {
	t.Helper()
	if _, err := volume.Open("a", profile); !errors.Is(err, kv.ErrCorrupt) {
		t.Fatalf("Open returned %v, expected kv.ErrCorrupt", err)
	}
}

func TestOpenDetectsCorruptionInFirstWAL(t *testing.T) {
	volume, directory := createFilledStore(t, kv.ProfileLog)
	flipBit(t, directory, "*.log")
	requireCorrupt(t, volume, kv.ProfileLog)
}

func TestOpenDetectsMissingFile(t *testing.T) {
	for _, pattern := range []string{"*.sst", "marker.manifest.*", "marker.format-version.*"} {
		t.Run(pattern, func(t *testing.T) {
			volume, directory := createFilledStore(t, kv.ProfileState)
			path, _ := findLargestFile(t, directory, pattern)
			testutil.RequireNoError(t, os.Remove(path))
			requireCorrupt(t, volume, kv.ProfileState)
		})
	}
}

func TestCorruptionFoundByReadIsPersistent(t *testing.T) {
	for name, read := range map[string]func(kv.Store) error{
		"scan":   func(store kv.Store) error { return store.Scan(nil, nil, func(_, _ []byte) bool { return true }) },
		"export": func(store kv.Store) error { return store.Export(io.Discard, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			volume, directory := createFilledStore(t, kv.ProfileState)
			flipBit(t, directory, "*.sst")
			store, err := volume.Open("a", kv.ProfileState)
			testutil.RequireNoError(t, err)
			if readErr, commitErr := read(
				store,
			), commitValue(
				store,
				0,
				false,
			); !errors.Is(readErr, kv.ErrCorrupt) ||
				!errors.Is(commitErr, kv.ErrCorrupt) {
				t.Fatalf("read returned %v and commit %v, expected kv.ErrCorrupt", readErr, commitErr)
			}
			testutil.RequireNoError(t, store.Close())
			requireCorrupt(t, volume, kv.ProfileState)
		})
	}
}

func TestOpenVolumeLocksDirectoryAndRemovesTemporaryFiles(t *testing.T) {
	directory := t.TempDir()
	leftover := filepath.Join(directory, temporaryPrefix+"9")
	testutil.RequireNoError(t, os.Mkdir(leftover, 0o700))
	volume, store := openTestStore(t, directory, Options{}, kv.ProfileLog)
	if _, err := os.Stat(leftover); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("Stat of the temporary directory returned %v", err)
	}
	testutil.RequireNoError(t, volume.Close())
	if _, err := OpenVolume(directory, Options{}); err == nil {
		t.Fatal("the directory was unlocked while a store was open")
	}
	testutil.RequireNoError(t, store.Close())
	_, store = openTestStore(t, directory, Options{}, kv.ProfileLog)
	testutil.RequireNoError(t, store.Close())
}

// FuzzImport checks that an image writes only to its store, and nothing if it is refused.
func FuzzImport(f *testing.F) {
	for _, name := range []string{"000001.sst", "../000001.sst", "/000001.sst", "000001.sst/../../x", "..", "000001.sst\n", corruptFileName} {
		f.Add(name, []byte("contents"), []byte{})
	}
	f.Fuzz(func(t *testing.T, name string, contents, prefix []byte) {
		image := bytes.NewBuffer(bytes.Clone(prefix))
		for _, payload := range [][]byte{[]byte(name), contents, nil, nil} {
			testutil.RequireNoError(t, frame.Write(image, payload))
		}
		fs := vfs.NewMem()
		volume, err := OpenVolume("/data", Options{FS: fs})
		testutil.RequireNoError(t, err)
		expected := []string{lockFileName}
		if volume.Import("a", image) == nil {
			expected = append(expected, "a")
			if len(prefix) == 0 && (strings.ContainsAny(name, "/\n") || name == corruptFileName) {
				t.Fatalf("imported file name %q", name)
			}
		}
		root, _ := fs.List("/")
		names, _ := fs.List("/data")
		if slices.Sort(names); len(root) != 1 || !slices.Equal(names, expected) {
			t.Fatalf("the root holds %v and the volume %v, expected %v", root, names, expected)
		}
	})
}
