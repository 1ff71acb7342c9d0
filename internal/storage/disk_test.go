package storage_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

func TestLogMatchesRaftMemoryStorage(t *testing.T) {
	random, volume, model := rand.New(rand.NewPCG(1, 1)), memorykv.NewVolume(), raft.NewMemoryStorage()
	disk := openDisk(t, volume, smallOptions)
	for term := uint64(1); term <= 500; term++ {
		lastIndex, _ := model.LastIndex()
		commitIndex := disk.GetMetadata().Commit
		firstIndex := commitIndex + 1 + random.Uint64N(lastIndex-commitIndex+1)
		lastIndex = firstIndex + random.Uint64N(6)
		entries := newTicks(firstIndex, lastIndex, term)
		testutil.RequireNoError(t, model.Append(entries))
		_, err := disk.Save(storage.Metadata{Term: term, Commit: min(lastIndex, commitIndex+random.Uint64N(4))}, entries, true)
		testutil.RequireNoError(t, err)
		_, err = disk.ApplyCommitted()
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, disk.Compact(math.MaxUint64))
		if firstIndex, _ = disk.FirstIndex(); firstIndex > 1 {
			_ = model.Compact(firstIndex - 1) // fails only if it is already compacted
		}
		if random.IntN(10) == 0 {
			testutil.RequireNoError(t, disk.Close())
			disk = openDisk(t, volume, smallOptions)
		}
		testutil.RequireEqual(t, "last index", summarizeLog(disk).lastIndex, lastIndex)
		for lo := max(firstIndex, 2) - 2; lo <= lastIndex+1; lo++ {
			testutil.RequireEqual(t, "Term", fmt.Sprint(disk.Term(lo)), fmt.Sprint(model.Term(lo)))
			if lo > lastIndex {
				break
			}
			hi, limit := lo+1+random.Uint64N(lastIndex-lo+1), random.IntN(5)
			expected, expectedErr := model.Entries(lo, hi, math.MaxUint64)
			actual, err := disk.Entries(lo, hi, uint64(limit)*tickSize)
			requireErrorIs(t, err, expectedErr)
			if !slices.EqualFunc(actual, expected[:min(max(limit, 1), len(expected))], func(a, b *raftpb.Entry) bool {
				return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && bytes.Equal(a.Data, b.Data)
			}) {
				t.Fatalf("Entries(%d, %d) is %v, expected the first %d of %v", lo, hi, actual, limit, expected)
			}
		}
	}
	if firstIndex, _ := disk.FirstIndex(); disk.GetMetadata().Commit-firstIndex > 7 {
		t.Fatalf("first index is %d at commit index %d: the log was not compacted", firstIndex, disk.GetMetadata().Commit)
	}
}

func TestSaveRotatesTokensOnlyOnSync(t *testing.T) {
	volume := memorykv.NewVolume()
	disk := openDisk(t, volume, storage.Options{})
	first, _ := disk.Save(storage.Metadata{}, nil, true)
	unsynced, _ := disk.Save(storage.Metadata{Token: [16]byte{1}}, nil, false)
	testutil.RequireEqual(t, "unsynced metadata", unsynced, first)
	second, _ := disk.Save(storage.Metadata{RaftID: 3, Term: 4, Vote: 5}, nil, true)
	if second.PreviousToken != first.Token || second.Token == first.Token {
		t.Fatalf("metadata is %+v after %+v", second, first)
	}
	testutil.RequireEqual(t, "metadata", openDisk(t, volume.Crash(rand.New(rand.NewPCG(1, 1))), storage.Options{}).GetMetadata(), second)
}

func TestSaveRefusesInvalidEntries(t *testing.T) {
	disk := createHistory(t, memorykv.NewVolume(), 5, 1)
	before := summarizeLog(disk)
	for name, entries := range map[string][]*raftpb.Entry{
		"gap before":          newTicks(7, 8, 1),
		"gap within":          append(newTicks(6, 6, 1), newTicks(8, 8, 1)...),
		"applied entry":       newTicks(5, 8, 2),
		"commit past the end": nil,
	} {
		if _, err := disk.Save(storage.Metadata{Commit: 6}, entries, true); err == nil {
			t.Errorf("%s: Save succeeded", name)
		}
	}
	testutil.RequireEqual(t, "log", summarizeLog(disk), before)
}

func TestFailedSaveIsNotVisibleAndStopsWrites(t *testing.T) {
	volume := memorykv.NewVolume()
	disk := createHistory(t, volume, 5, 1)
	before := summarizeLog(disk)
	for _, fault := range []error{syscall.ENOSPC, nil} {
		volume.FailWrites(fault)
		_, err := disk.Save(storage.Metadata{Term: 2}, newTicks(6, 6, 2), true)
		requireErrorIs(t, err, syscall.ENOSPC)
		testutil.RequireEqual(t, "log", summarizeLog(disk), before)
	}
}

func TestApplyDecodesConfigurationChange(t *testing.T) {
	disk := createHistory(t, memorykv.NewVolume(), 2, 1)
	members := []*wire.Member{
		{RaftId: memberRaftID, Node: "node-1", Role: wire.Member_VOTER},
		{RaftId: 8, Node: "node-2", Role: wire.Member_LEARNER},
	}
	data, err := proto.Marshal(
		&raftpb.ConfChangeV2{
			Context: encodeLogEntry(&wire.LogEntry{MembershipChange: &wire.MembershipChange{PreviousIndex: 1, Members: members}}),
		},
	)
	testutil.RequireNoError(t, err)
	change := newEntry(3, 1, data)
	change.Type = new(raftpb.EntryConfChangeV2)
	commitEntries(t, disk, change, newEntry(4, 2, nil))
	testutil.RequireEqual(t, "membership index", disk.GetMachine().GetSummary().Membership.Index, 3)
}

func TestInitializeAndIdentity(t *testing.T) {
	volume := memorykv.NewVolume()
	testutil.RequireNoError(t, storage.Initialize(volume, testIdentity))
	if storage.Initialize(volume, testIdentity) == nil {
		t.Fatal("initialized a volume with data")
	}
	for _, foreign := range []storage.Identity{{ClusterID: "cluster-b", Node: "node-1"}, {ClusterID: "cluster-a", Node: "node-2"}} {
		_, err := storage.Open(volume, storage.Options{Identity: foreign})
		for _, name := range []string{foreign.ClusterID, foreign.Node, testIdentity.ClusterID, testIdentity.Node} {
			if err == nil || !strings.Contains(err.Error(), name) {
				t.Fatalf("error %v does not name %s", err, name)
			}
		}
	}
	testutil.RequireEqual(
		t,
		"condition",
		openDisk(t, volume.Clone(), storage.Options{}).GetMetadata().Condition,
		wire.DiskCondition_DISK_INITIALIZED,
	)

	manifest, _ := (&wire.DiskManifest{FormatVersion: storage.FormatVersion + 1}).MarshalVT()
	editLogStore(t, volume, func(batch kv.Batch) { batch.Set([]byte("manifest"), manifest) })
	if _, err := storage.Open(
		volume,
		storage.Options{Identity: testIdentity},
	); err == nil ||
		!strings.Contains(err.Error(), fmt.Sprint("format version ", storage.FormatVersion+1)) {
		t.Fatalf("Open of a newer format returned %v", err)
	}
}

const firstLog, firstState = "log-00000001", "state-00000002"

func editLogStore(t *testing.T, volume kv.Volume, edit func(kv.Batch)) {
	t.Helper()
	store, err := volume.Open(firstLog, kv.ProfileLog)
	testutil.RequireNoError(t, err)
	batch := store.NewBatch()
	edit(batch)
	testutil.RequireNoError(t, batch.Commit(true))
	testutil.RequireNoError(t, store.Close())
}

func TestCorruptDiskOpensEmptyAndIsRetainedUntilInstall(t *testing.T) {
	source, foreign := createHistory(t, memorykv.NewVolume(), 9, 1), memorykv.NewVolume()
	testutil.RequireNoError(t, createHistory(t, foreign, 5, 2).Close())
	entryKey := []byte{'r', 0, 0, 0, 0, 0, 0, 0, 3}
	for name, damage := range map[string]func(*memorykv.Volume){
		"log store":     func(v *memorykv.Volume) { v.Corrupt(firstLog) },
		"state store":   func(v *memorykv.Volume) { v.Corrupt(firstState) },
		"missing state": func(v *memorykv.Volume) { testutil.RequireNoError(t, v.Remove(firstState)) },
		"missing log":   func(v *memorykv.Volume) { testutil.RequireNoError(t, v.Remove(firstLog)) },
		"missing entry": func(v *memorykv.Volume) { editLogStore(t, v, func(b kv.Batch) { b.Delete(entryKey) }) },
		"altered entry": func(v *memorykv.Volume) {
			editLogStore(t, v, func(b kv.Batch) { b.Set(entryKey, make([]byte, 50)) })
		},
		"undecodable metadata": func(v *memorykv.Volume) {
			editLogStore(t, v, func(b kv.Batch) { b.Set([]byte("metadata"), []byte{0xff}) })
		},
		"state of another history": func(v *memorykv.Volume) {
			var image bytes.Buffer
			store, _ := foreign.Open(firstState, kv.ProfileState)
			testutil.RequireNoError(t, store.Export(&image, nil))
			testutil.RequireNoError(t, v.Remove(firstState))
			testutil.RequireNoError(t, v.Import(firstState, &image))
		},
	} {
		t.Run(name, func(t *testing.T) {
			volume := memorykv.NewVolume()
			testutil.RequireNoError(t, createHistory(t, volume, 5, 1).Close())
			damage(volume)
			damagedNames := strings.Fields(listStores(t, volume))
			testutil.RequireNoError(t, openDisk(t, volume, smallOptions).Close())
			disk := openDisk(t, volume, smallOptions)
			testutil.RequireEqual(t, "log", summarizeLog(disk), logSummary{})
			names := strings.Fields(listStores(t, volume))
			testutil.RequireEqual(
				t,
				"new store count",
				len(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(damagedNames, name) })),
				2,
			)
			testutil.RequireEqual(t, "store count", len(names), len(damagedNames)+2)
			testutil.RequireNoError(t, installTransfer(disk, encodeTransfer(t, source, disk)))
			requireSameState(t, disk, source)
			testutil.RequireEqual(t, "store count", len(strings.Fields(listStores(t, volume))), 2)
		})
	}
}

func TestCorruptionAtRunTimeSupersedesTheLog(t *testing.T) {
	volume := memorykv.NewVolume()
	disk := createHistory(t, volume, 9, 1)
	volume.Corrupt(firstLog)
	_, err := disk.Entries(2, 3, 0)
	requireErrorIs(t, err, kv.ErrCorrupt)
	_, err = disk.Save(disk.GetMetadata(), nil, true)
	requireErrorIs(t, err, kv.ErrCorrupt)
	testutil.RequireEqual(t, "stores", listStores(t, volume), firstLog+" log-00000003 "+firstState)
	testutil.RequireEqual(t, "log", summarizeLog(openDisk(t, volume.Clone(), smallOptions)), logSummary{})
}
