package storage_test

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"testing"

	"go.etcd.io/raft/v3"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

func TestTransferSelectsEntriesOrImage(t *testing.T) {
	for name, test := range map[string]struct {
		targetIndex, targetTerm uint64
		compacted, expectsImage bool
	}{
		"prefix":           {targetIndex: 5, targetTerm: 2},
		"equal":            {targetIndex: 20, targetTerm: 2},
		"prefix in tail":   {targetIndex: 17, targetTerm: 2, compacted: true},
		"compacted prefix": {targetIndex: 16, targetTerm: 2, compacted: true, expectsImage: true},
		"another history":  {targetIndex: 5, targetTerm: 1, expectsImage: true},
		"ahead of source":  {targetIndex: 25, targetTerm: 2, expectsImage: true},
	} {
		t.Run(name, func(t *testing.T) {
			source, volume := createHistory(t, memorykv.NewVolume(), 20, 2), memorykv.NewVolume()
			_, err := source.Save(storage.Metadata{Term: 6, Commit: 20}, newTicks(21, 22, 6), true)
			testutil.RequireNoError(t, err)
			if test.compacted {
				testutil.RequireNoError(t, source.Compact(math.MaxUint64))
			}
			target := createHistory(t, volume, test.targetIndex, test.targetTerm)
			_, err = target.Save(target.GetMetadata(), newTicks(test.targetIndex+1, 30, 3), true)
			testutil.RequireNoError(t, err)
			machine := target.GetMachine()
			testutil.RequireNoError(t, installTransfer(target, encodeTransfer(t, source, target)))
			testutil.RequireEqual(t, "image installed", target.GetMachine() != machine, test.expectsImage)
			for _, disk := range []*storage.Disk{openDisk(t, volume.Clone(), smallOptions), target} {
				testutil.RequireEqual(t, "log", summarizeLog(disk), logSummary{
					storage.Metadata{RaftID: memberRaftID, Condition: wire.DiskCondition_DISK_INTACT, Term: 6, Commit: 20},
					20, source.GetMachine().GetSummary().Hash,
				})
				requireSameState(t, disk, source)
			}
		})
	}
}

func TestWriteTransferRefusesRequest(t *testing.T) {
	source := createHistory(t, memorykv.NewVolume(), 5, 1)
	for _, request := range []*wire.TransferRequest{{RaftId: memberRaftID + 1}, {RaftId: memberRaftID, MinIndex: 6}} {
		requireErrorIs(t, source.WriteTransfer(io.Discard, request), storage.ErrTransferRefused)
	}
}

func TestInstallVerifiesEntriesAppliedDuringTransfer(t *testing.T) {
	source := createHistory(t, memorykv.NewVolume(), 20, 1)
	for name, test := range map[string]struct {
		lastIndex, term uint64
		expected        error
	}{
		"same history":    {15, 1, nil},
		"another history": {15, 2, storage.ErrTransferMismatch},
		"past the end":    {21, 1, storage.ErrTransferMismatch},
	} {
		t.Run(name, func(t *testing.T) {
			target := createHistory(t, memorykv.NewVolume(), 5, 1)
			stream := encodeTransfer(t, source, target)
			commitEntries(t, target, newTicks(6, test.lastIndex, test.term)...)
			testutil.RequireNoError(t, target.Compact(math.MaxUint64))
			before := summarizeLog(target)
			requireErrorIs(t, installTransfer(target, stream), test.expected)
			if test.expected == nil {
				requireSameState(t, target, source)
			} else {
				testutil.RequireEqual(t, "log", summarizeLog(target), before)
			}
		})
	}
}

// encodeSampleTransfers returns a transfer of entries and one of an image.
func encodeSampleTransfers(t testing.TB) [][]byte {
	source := createHistory(t, memorykv.NewVolume(), 6, 1)
	return [][]byte{
		encodeTransfer(t, source, createHistory(t, memorykv.NewVolume(), 3, 1)),
		encodeTransfer(t, source, createHistory(t, memorykv.NewVolume(), 3, 2)),
	}
}

func TestDamagedOrDiscardedTransferLeavesNothing(t *testing.T) {
	volume := memorykv.NewVolume()
	target := createHistory(t, volume, 3, 1)
	for _, stream := range encodeSampleTransfers(t) {
		for offset := range stream {
			damaged := bytes.Clone(stream)
			damaged[offset] ^= 4
			if installTransfer(target, damaged) == nil || installTransfer(target, stream[:offset]) == nil {
				t.Fatalf("installed a transfer that is damaged or truncated at offset %d", offset)
			}
		}
		transfer, err := target.ReadTransfer(bytes.NewReader(stream))
		testutil.RequireNoError(t, err)
		transfer.Discard()
		if _, err := target.Install(transfer, storage.Metadata{}); err == nil {
			t.Fatal("installed a discarded transfer")
		}
	}
	testutil.RequireEqual(t, "stores", listStores(t, volume), firstLog+" "+firstState)
	commitEntries(t, target, newTicks(4, 4, 1)...)
}

func TestUnusableImageLeavesTheOldStateUsable(t *testing.T) {
	sourceVolume, volume := memorykv.NewVolume(), memorykv.NewVolume()
	testutil.RequireNoError(t, createHistory(t, sourceVolume, 6, 2).Close())
	store, err := sourceVolume.Open(firstState, kv.ProfileState)
	testutil.RequireNoError(t, err)
	batch := store.NewBatch()
	batch.Set([]byte("g-undecodable"), []byte{0xff})
	var stream bytes.Buffer
	header, _ := (&wire.TransferHeader{FormatVersion: storage.FormatVersion}).MarshalVT()
	testutil.RequireNoError(
		t,
		errors.Join(batch.Commit(false), frame.Write(&stream, header), store.Export(&stream, nil), frame.Write(&stream, nil)),
	)

	target := createHistory(t, volume, 3, 1)
	commitEntries(t, target, newGrantEntry(rand.New(rand.NewPCG(1, 1)), 4, 10))
	before := summarizeLog(target)
	requireErrorIs(t, installTransfer(target, stream.Bytes()), storage.ErrImageUnusable)
	testutil.RequireEqual(t, "log", summarizeLog(target), before)
	testutil.RequireEqual(t, "stores", listStores(t, volume), firstLog+" "+firstState)
	testutil.RequireEqual(t, "grant count", target.GetMachine().GetGrantCount(), 10)
	commitEntries(t, target, newTicks(5, 5, 1)...)
}

func TestTransfersRunConcurrentlyWithWritesOnPebble(t *testing.T) {
	source, target := createHistory(t, openPebbleVolume(t), 5, 2), createHistory(t, openPebbleVolume(t), 5, 1)
	stop := make(chan struct{})
	var group sync.WaitGroup
	readLog := func() error {
		firstIndex, _ := source.FirstIndex()
		_, err := source.Entries(firstIndex, firstIndex+1, 0)
		return err
	}
	pullTransfer := func() error {
		var buffer bytes.Buffer
		applied := target.GetMachine().GetSummary()
		if err := source.WriteTransfer(&buffer, &wire.TransferRequest{AppliedIndex: applied.Index, AppliedHash: applied.Hash[:]}); err != nil {
			return err
		}
		if err := installTransfer(target, buffer.Bytes()); err != nil {
			return err
		}
		_, err := target.ApplyCommitted()
		return err
	}
	for _, operation := range []func() error{
		func() error { return source.Compact(math.MaxUint64) }, func() error { return target.Compact(math.MaxUint64) }, readLog,
		pullTransfer,
	} {
		group.Go(func() {
			for {
				if err := operation(); err != nil && !errors.Is(err, raft.ErrCompacted) {
					t.Error(err)
					return
				}
				select {
				case <-stop:
					return
				default:
				}
			}
		})
	}
	for index := uint64(6); index < 300; index += 3 {
		commitEntries(t, source, newTicks(index, index+2, 2)...)
	}
	close(stop)
	group.Wait()
	testutil.RequireNoError(t, pullTransfer())
	requireSameState(t, target, source)
	testutil.RequireNoError(t, errors.Join(source.Close(), target.Close()))
}

// FuzzReadTransfer checks that no stream leaves a disk that cannot reopen as it was left.
func FuzzReadTransfer(f *testing.F) {
	for _, stream := range encodeSampleTransfers(f) {
		f.Add(stream, uint16(0), byte(0))
		f.Add(stream, uint16(9), byte(1))
	}
	f.Fuzz(func(t *testing.T, stream []byte, offset uint16, mask byte) {
		volume := memorykv.NewVolume()
		target := createHistory(t, volume, 3, 1)
		before := summarizeLog(target)
		if err := installTransfer(target, mutatePayload(stream, int(offset), mask)); err != nil {
			testutil.RequireEqual(t, "log", summarizeLog(target), before)
			testutil.RequireEqual(t, "stores", listStores(t, volume), firstLog+" "+firstState)
		}
		testutil.RequireEqual(t, "reopened log", summarizeLog(openDisk(t, volume.Clone(), smallOptions)), summarizeLog(target))
	})
}

// mutatePayload changes one payload byte and repairs its frame's checksum, so that the parsers behind it are reached.
func mutatePayload(stream []byte, offset int, mask byte) []byte {
	stream = bytes.Clone(stream)
	for reader := bytes.NewReader(stream); ; {
		encoded := stream[len(stream)-reader.Len():]
		payload, err := frame.Read(reader, nil, len(stream))
		if err != nil {
			return stream
		}
		if offset < len(payload) {
			encoded[frame.HeaderSize+offset] ^= mask
			frame.PutHeader(encoded, encoded[frame.HeaderSize:][:len(payload)])
			return stream
		}
		offset -= len(payload)
	}
}
