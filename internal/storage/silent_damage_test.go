package storage_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/storage/pebblekv"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

func newLatestFormatEntry(index uint64) *raftpb.Entry {
	return newEntry(index, 1, storage.EncodeEntryData(&wire.LogEntry{ClusterFormat: storage.FormatVersion}))
}

// createGrantHistory applies three entries, which leave a state of the latest format with ten grants.
func createGrantHistory(t *testing.T, volume kv.Volume) *storage.Disk {
	disk := openDisk(t, volume, storage.Options{})
	commitEntries(t, disk, newFoundingEntry(), newLatestFormatEntry(2), newGrantEntry(rand.New(rand.NewPCG(1, 1)), 3, 10))
	return disk
}

func TestLostLogWriteBeforeCurrentMetadataIsCorruption(t *testing.T) {
	lastKey := []byte{'r', 0, 0, 0, 0, 0, 0, 0, 4}
	for name, isReplacement := range map[string]bool{"append": false, "replacement": true} {
		volume := memorykv.NewVolume()
		disk := createGrantHistory(t, volume)
		_, err := disk.Save(disk.GetMetadata(), newTicks(4, 4, 1), true)
		testutil.RequireNoError(t, err)
		earlierLog, err := volume.Clone().Open(firstLog, kv.ProfileLog)
		testutil.RequireNoError(t, err)
		replacedEntry, _, _ := earlierLog.Get(lastKey)
		_, err = disk.Save(disk.GetMetadata(), newTicks(4, 4, 2), true)
		testutil.RequireNoError(t, err)

		// A start writes the metadata alone, before the state has applied the format again.
		volume = volume.Crash(rand.New(rand.NewPCG(1, 1)))
		disk = openDisk(t, volume, storage.Options{})
		testutil.RequireEqual(t, "last index of the intact log", summarizeLog(disk).lastIndex, 4)
		_, err = disk.Save(disk.GetMetadata(), nil, true)
		testutil.RequireNoError(t, errors.Join(err, disk.Close()))
		editLogStore(t, volume, func(batch kv.Batch) {
			if batch.Delete(lastKey); isReplacement {
				batch.Set(lastKey, replacedEntry)
			}
		})
		testutil.RequireEqual(t, "log after a lost "+name, summarizeLog(openDisk(t, volume, storage.Options{})), logSummary{})
	}
}

// exposedVolume lets a test change the state store under an open disk.
type exposedVolume struct {
	kv.Volume
	state kv.Store
}

func (v *exposedVolume) Open(name string, profile kv.Profile) (kv.Store, error) {
	store, err := v.Volume.Open(name, profile)
	if profile == kv.ProfileState {
		v.state = store
	}
	return store, err
}

func createHistoryWithLostGrants(t *testing.T) (*exposedVolume, *storage.Disk) {
	volume := &exposedVolume{Volume: memorykv.NewVolume()}
	disk := createGrantHistory(t, volume)
	batch := volume.state.NewBatch()
	batch.DeleteRange([]byte{keyspace.PrefixGrant}, []byte{keyspace.PrefixGrant + 1})
	testutil.RequireNoError(t, batch.Commit(false))
	return volume, disk
}

func TestStateThatDiffersFromItsDigestIsNeitherOpenedNorCopied(t *testing.T) {
	t.Run("open", func(t *testing.T) {
		volume, disk := createHistoryWithLostGrants(t)
		testutil.RequireNoError(t, disk.Close())
		testutil.RequireEqual(t, "log", summarizeLog(openDisk(t, volume, storage.Options{})), logSummary{})
	})
	t.Run("export", func(t *testing.T) {
		_, disk := createHistoryWithLostGrants(t)
		requireErrorIs(t, disk.WriteImage(io.Discard), kv.ErrCorrupt)
		_, err := disk.Save(disk.GetMetadata(), nil, true)
		requireErrorIs(t, err, kv.ErrCorrupt)
	})
	t.Run("import", func(t *testing.T) {
		source, _ := createHistoryWithLostGrants(t)
		var stream bytes.Buffer
		header, _ := (&wire.TransferHeader{FormatVersion: storage.FormatVersion}).MarshalVT()
		testutil.RequireNoError(t, errors.Join(frame.Write(&stream, header), source.state.Export(&stream, nil), frame.Write(&stream, nil)))
		volume := memorykv.NewVolume()
		target := createHistory(t, volume, 2, 1)
		requireErrorIs(t, installTransfer(target, stream.Bytes()), kv.ErrCorrupt)
		testutil.RequireEqual(t, "stores", listStores(t, volume), firstLog+" "+firstState)
		commitEntries(t, target, newTicks(3, 3, 1)...)
	})
}

func TestExportDetectsAnEarlierManifest(t *testing.T) {
	directory := t.TempDir()
	volume, err := pebblekv.OpenVolume(directory, pebblekv.Options{})
	testutil.RequireNoError(t, err)
	defer volume.Close()
	disk := createHistory(t, volume, 3, 1)
	defer disk.Close()
	testutil.RequireNoError(t, disk.WriteImage(io.Discard))
	paths, _ := filepath.Glob(filepath.Join(directory, firstState, "MANIFEST-*"))
	path := slices.Max(paths)
	earlierManifest, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	commitEntries(t, disk, newTicks(4, 5, 1)...)
	testutil.RequireNoError(t, errors.Join(disk.WriteImage(io.Discard), os.WriteFile(path, earlierManifest, 0o600)))
	requireErrorIs(t, disk.WriteImage(io.Discard), kv.ErrCorrupt)
}

func TestReceiverRefusesAnImageThatPrecedesItsRequest(t *testing.T) {
	var stream bytes.Buffer
	testutil.RequireNoError(t, createHistory(t, memorykv.NewVolume(), 5, 1).WriteImage(&stream))
	volume := memorykv.NewVolume()
	target := openDisk(t, volume, storage.Options{})
	for _, request := range []*wire.TransferRequest{{RaftId: memberRaftID, MinIndex: 6}, {RaftId: memberRaftID + 1}} {
		_, err := target.ReadRequestedTransfer(bytes.NewReader(stream.Bytes()), request)
		requireErrorIs(t, err, storage.ErrTransferRefused)
		testutil.RequireEqual(t, "stores", listStores(t, volume), firstLog+" "+firstState)
	}
	_, err := target.ReadRequestedTransfer(&stream, &wire.TransferRequest{RaftId: memberRaftID, MinIndex: 5})
	testutil.RequireNoError(t, err)
}
