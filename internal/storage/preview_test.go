package storage_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/pebblekv"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

const previewGrantCount = 3000

// indexRecorder observes the check indexes that a disk creates.
type indexRecorder struct {
	count  atomic.Int64
	latest atomic.Pointer[index.Index]
}

func (r *indexRecorder) getOptions() storage.Options {
	return storage.Options{State: state.Options{NewIndex: func() *index.Index {
		created := index.New()
		r.count.Add(1)
		r.latest.Store(created)
		return created
	}}}
}

func openPebbleInMemory(t *testing.T) *pebblekv.Volume {
	volume, err := pebblekv.OpenVolume("/data", pebblekv.Options{FS: vfs.NewMem()})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, volume.Close()) })
	return volume
}

// createTables returns a disk with previewGrantCount grants in several tables, and its state store without the digest's wrapper.
func createTables(t *testing.T, volume kv.Volume) (*storage.Disk, kv.Store) {
	exposed, random := &exposedVolume{Volume: volume}, rand.New(rand.NewPCG(1, 1))
	disk := openDisk(t, exposed, storage.Options{})
	commitEntries(t, disk, newFoundingEntry(), newLatestFormatEntry(2))
	for number := range uint64(3) {
		commitEntries(t, disk, newGrantEntry(random, 3+number, previewGrantCount/3))
		testutil.RequireNoError(t, exposed.state.Flush())
	}
	return disk, exposed.state
}

// encodeImage returns a transfer of store that its source has not verified.
func encodeImage(t *testing.T, store kv.Store) []byte {
	var stream bytes.Buffer
	header, _ := (&wire.TransferHeader{FormatVersion: storage.FormatVersion}).MarshalVT()
	testutil.RequireNoError(t, errors.Join(frame.Write(&stream, header), store.Export(&stream, nil), frame.Write(&stream, nil)))
	return stream.Bytes()
}

// callbackReader calls itself once it is read, and is empty.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestIndexIsBuiltOnceAndBeforeTheImageHasArrived(t *testing.T) {
	source, store := createTables(t, openPebbleInMemory(t))
	defer source.Close()
	stream, recorder, volume := encodeImage(t, store), &indexRecorder{}, openPebbleInMemory(t)
	target := openDisk(t, volume, recorder.getOptions())
	// The outcomes and the audit records follow the grants.
	withheldOffset := len(stream) - 1000
	transfer, err := target.ReadTransfer(io.MultiReader(bytes.NewReader(stream[:withheldOffset]), callbackReader(func() {
		for deadline := time.Now().Add(time.Minute); recorder.latest.Load().GetGrantCount() < previewGrantCount; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the index has %d of %d grants before the last table", recorder.latest.Load().GetGrantCount(), previewGrantCount)
			}
		}
	}), bytes.NewReader(stream[withheldOffset:])))
	testutil.RequireNoError(t, err)
	_, err = target.Install(transfer, storage.Metadata{RaftID: memberRaftID, Condition: wire.DiskCondition_DISK_INTACT})
	testutil.RequireNoError(t, err)
	requireSameState(t, target, source)
	testutil.RequireEqual(t, "index count, with that of the empty disk", recorder.count.Load(), 2)

	// The digest that the preview has computed must carry later writes through a restart.
	commitEntries(t, target, newGrantEntry(rand.New(rand.NewPCG(2, 2)), 6, 10))
	testutil.RequireNoError(t, target.Close())
	target = openDisk(t, volume, recorder.getOptions())
	defer target.Close()
	testutil.RequireEqual(t, "grant count after a restart", target.GetMachine().GetGrantCount(), previewGrantCount+10)
	testutil.RequireEqual(t, "index count after a restart", recorder.count.Load(), 3)
}

func TestImageThatEndsOrIsDamagedDuringThePreviewLeavesNothing(t *testing.T) {
	source, store := createTables(t, openPebbleInMemory(t))
	defer source.Close()
	stream, volume := encodeImage(t, store), openPebbleInMemory(t)
	target := createHistory(t, volume, 2, 1)
	defer target.Close()
	for offset := len(stream) - 1; offset > 0; offset = offset * 4 / 5 {
		damaged := bytes.Clone(stream)
		damaged[offset] ^= 1
		truncated := io.MultiReader(bytes.NewReader(stream[:offset]), iotest.ErrReader(io.ErrUnexpectedEOF))
		for _, reader := range []io.Reader{bytes.NewReader(damaged), truncated} {
			if _, err := target.ReadTransfer(reader); err == nil {
				t.Fatalf("read an image that is damaged or truncated at offset %d", offset)
			}
		}
		testutil.RequireEqual(t, "stores", listStores(t, volume), firstLog+" "+firstState)
	}
	testutil.RequireNoError(t, installTransfer(target, stream))
	testutil.RequireEqual(t, "grant count", target.GetMachine().GetGrantCount(), previewGrantCount)
}

func TestPreviewedStateThatDiffersFromItsDigestIsNeitherOpenedNorInstalled(t *testing.T) {
	for name, damage := range map[string]func(batch kv.Batch, key, value []byte){
		"lost grant": func(batch kv.Batch, key, _ []byte) { batch.Delete(key) },
		"changed grant": func(batch kv.Batch, key, value []byte) {
			batch.Set(key, bytes.Replace(value, []byte("read"), []byte("root"), 1))
		},
		"undecodable grant": func(batch kv.Batch, key, _ []byte) { batch.Set(key, []byte{0xff}) },
		"key below grants":  func(batch kv.Batch, _, _ []byte) { batch.Set([]byte{keyspace.PrefixGrant - 1}, nil) },
		"key above grants":  func(batch kv.Batch, _, _ []byte) { batch.Set([]byte{keyspace.PrefixGrant + 1}, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			volume := openPebbleInMemory(t)
			source, store := createTables(t, volume)
			batch := store.NewBatch()
			testutil.RequireNoError(t, store.Scan([]byte{keyspace.PrefixGrant}, nil, func(key, value []byte) bool {
				damage(batch, key, value)
				return false
			}))
			testutil.RequireNoError(t, batch.Commit(false))
			target := createHistory(t, openPebbleInMemory(t), 2, 1)
			defer target.Close()
			requireErrorIs(t, installTransfer(target, encodeImage(t, store)), kv.ErrCorrupt)
			testutil.RequireNoError(t, source.Close())
			reopened := openDisk(t, volume, storage.Options{})
			defer reopened.Close()
			testutil.RequireEqual(t, "log", summarizeLog(reopened), logSummary{})
		})
	}
}
