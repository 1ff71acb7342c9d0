package storage

import (
	"errors"
	"fmt"
	"io"

	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

// ErrTransferMismatch is wrapped by Install's error for entries that do not
// continue the applied history. The disk is unchanged and remains usable.
var ErrTransferMismatch = errors.New("transfer does not continue the applied history")

// maxTransferMessageSize bounds a transfer's header and trailer.
const maxTransferMessageSize = 1 << 10

// Transfer is a complete history that is ready for Install. It is
// not safe for concurrent use.
type Transfer struct {
	// Index and Term are those of the last entry of the history.
	Index, Term uint64
	// SourceTerm is the source's Raft term, and at least Term.
	SourceTerm uint64

	disk *Disk // nil once installed or discarded
	// Either image is set, or records continue base.
	image   *stateStore
	base    position
	records []record
}

// IsImage reports whether Install will replace the state machine. Call it before Install or Discard.
func (t *Transfer) IsImage() bool { return t.image != nil }

// GetContent returns "image" or "entries", for a log line. Call it before Install or Discard.
func (t *Transfer) GetContent() string {
	if t.IsImage() {
		return "image"
	}
	return "entries"
}

// Discard releases the transfer. It does nothing after Install or Discard.
func (t *Transfer) Discard() {
	if t.image != nil {
		t.disk.discardState(t.image)
	}
	t.disk, t.image, t.records = nil, nil, nil
}

// getPosition returns the position at an index in [t.base.index, t.Index].
func (t *Transfer) getPosition(index uint64) position {
	if index == t.base.index {
		return t.base
	}
	return t.records[index-t.base.index-1].position
}

// ReadTransfer reads what WriteTransfer wrote. An image goes to a new store.
// Current data is untouched, and an error leaves nothing behind.
func (d *Disk) ReadTransfer(reader io.Reader) (*Transfer, error) {
	return d.readLimitedTransfer(reader, maxTransferLogSize)
}

func (d *Disk) readLimitedTransfer(reader io.Reader, maxLogSize int) (t *Transfer, err error) {
	header := &wire.TransferHeader{}
	if err := readTransferMessage(reader, header); err != nil {
		return nil, err
	}
	if err := checkFormatVersion("transfer", header.FormatVersion); err != nil {
		return nil, err
	}
	t, trailer := &Transfer{disk: d}, &wire.TransferTrailer{}
	if header.Base != nil {
		err = t.readEntries(reader, header, trailer, maxLogSize)
	} else {
		err = t.readImage(reader, trailer)
	}
	if err != nil {
		return nil, err
	}
	t.Index = t.base.index + uint64(len(t.records))
	t.Term = t.getPosition(t.Index).term
	t.SourceTerm = max(trailer.SourceTerm, t.Term)
	return t, nil
}

// ReadRequestedTransfer is ReadTransfer for the answer to request. It refuses an image that does not satisfy
// the request, which a source of an earlier release sends if its files are older than its memory.
func (d *Disk) ReadRequestedTransfer(reader io.Reader, request *wire.TransferRequest) (t *Transfer, err error) {
	if t, err = d.ReadTransfer(reader); err != nil || !t.IsImage() {
		return t, err
	}
	if err := checkTransferRequest(request, t.image.machine.GetSummary()); err != nil {
		t.Discard()
		return nil, fmt.Errorf("the image is outdated: %w", err)
	}
	return t, nil
}

func readTransferMessage(reader io.Reader, value message) error {
	encoded, err := frame.Read(reader, nil, maxTransferMessageSize)
	if err == nil {
		err = value.UnmarshalVT(encoded)
	}
	if err != nil {
		return fmt.Errorf("read %T: %w", value, err)
	}
	return nil
}

func (t *Transfer) readEntries(reader io.Reader, header *wire.TransferHeader, trailer *wire.TransferTrailer, maxLogSize int) (err error) {
	t.base = decodePosition(header.Base)
	if t.base.index+header.EntryCount < t.base.index {
		return fmt.Errorf("entry_count %d overflows base index %d", header.EntryCount, t.base.index)
	}
	previous, remainingSize := t.base, maxLogSize
	var encoded []byte
	for range header.EntryCount {
		if encoded, err = frame.Read(reader, encoded, min(remainingSize, maxTransferLogSize)); err != nil {
			return fmt.Errorf("read entry %d of the transfer: %w", previous.index+1, err)
		}
		remainingSize -= len(encoded)
		decoded, err := decodeEntry(previous, encoded)
		if err != nil {
			return err
		}
		t.records, previous = append(t.records, decoded.copyData()), decoded.position
	}
	return readTransferMessage(reader, trailer)
}

func (t *Transfer) readImage(reader io.Reader, trailer *wire.TransferTrailer) error {
	name := t.disk.newStoreName(statePrefix)
	// A second index beside a large one would double the memory, so Install then builds it.
	preview, err := t.disk.importState(name, reader, t.disk.GetMachine().GetGrantCount() < minCollectedGrantCount)
	if err != nil {
		return err
	}
	var base kv.Store
	if err = readTransferMessage(reader, trailer); err == nil {
		base, err = t.disk.volume.Open(name, kv.ProfileState)
	}
	if err == nil {
		t.image, err = preview.openState(name, base, state.OpenSummary)
	}
	if err != nil {
		return errors.Join(err, t.disk.volume.Remove(name))
	}
	t.base = t.image.getPosition()
	return nil
}

// Install makes t this disk's history in one synced write, and only then deletes
// what it replaces. Afterwards LastIndex and Commit equal t.Index: later entries
// are dropped. Term is at least t.SourceTerm, and Vote is cleared if that raised
// it. The caller then calls ApplyCommitted.
//
// No Save or Apply may be running. Install consumes t, also if it fails. An image
// replaces the result of GetMachine either way, and the caller should hold no
// reference to the old one, whose memory is then free for the new one.
func (d *Disk) Install(t *Transfer, metadata Metadata) (Metadata, error) {
	installer := transferInstaller{d}
	if t.disk != d {
		return Metadata{}, errors.New("transfer was already consumed, or was read by another disk")
	}
	defer t.Discard()
	d.compactMutex.Lock()
	defer d.compactMutex.Unlock()
	metadata.Commit = t.Index
	if metadata.Term < t.SourceTerm {
		metadata.Term, metadata.Vote = t.SourceTerm, 0
	}
	install := installer.installEntries
	if t.image != nil {
		if err := installer.loadImage(t.image); err != nil {
			return Metadata{}, err
		}
		install = installer.installImage
	}
	previous := d.state.Load()
	d.rewriteMutex.Lock()
	metadata, err := install(t, metadata)
	d.rewriteMutex.Unlock()
	if err != nil {
		return Metadata{}, err
	}
	if previous != d.state.Load() {
		d.discardState(previous)
	}
	d.removeStores(func(name string) bool { return parseGeneration(name) < parseGeneration(d.logName) })
	return metadata, nil
}

// transferInstaller has the steps of Disk.Install.
type transferInstaller struct{ *Disk }

func (i transferInstaller) installImage(t *Transfer, metadata Metadata) (Metadata, error) {
	// A commit that fails may still be durable, so from here on the image must not be removed.
	image := t.image
	t.image = nil
	batch := i.log.NewBatch()
	deleteEntries(batch, i.index.base.index+1, i.index.getLastIndex())
	putMessage(batch, baseKey, t.base.toProto())
	i.putManifest(batch, i.newManifest(image.name, image.machine.GetClusterFormat(), false))
	metadata, err := i.commitLog(batch, metadata, t.base, true, func() {
		i.index = newLogIndex(t.base, i.options.CacheSize)
		i.flushedIndex.Store(t.Index)
		i.state.Store(image)
	})
	if err != nil {
		return Metadata{}, errors.Join(err, image.store.Close())
	}
	return metadata, nil
}

func (i transferInstaller) installEntries(t *Transfer, metadata Metadata) (Metadata, error) {
	// The state may have advanced past the base since the request, if Raft was running.
	keptIndex := max(t.base.index, i.getAppliedIndex())
	kept, err := i.index.getPosition(keptIndex)
	if err != nil || keptIndex > t.Index || kept != t.getPosition(keptIndex) {
		return Metadata{}, fmt.Errorf("%w: it spans index %d to %d, and the applied index is %d",
			ErrTransferMismatch, t.base.index, t.Index, i.getAppliedIndex())
	}
	records := t.records[keptIndex-t.base.index:]
	batch := i.log.NewBatch()
	deleteEntries(batch, keptIndex+1, i.index.getLastIndex())
	i.putEntries(batch, records)
	i.putManifest(batch, i.newManifest(i.state.Load().name, i.GetMachine().GetClusterFormat(), false))
	return i.commitLog(batch, metadata, getLogEnd(kept, records), true, func() { i.index.replaceSuffix(keptIndex, records) })
}
