package storage

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage/digestkv"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

// ErrTransferRefused is wrapped by the error for a request that the source cannot satisfy yet.
var ErrTransferRefused = errors.New("transfer refused")

const (
	// An image is estimated at minImageSize plus imageSizePerGrant for each grant.
	minImageSize      = 4 << 20
	imageSizePerGrant = 128
	// maxTransferLogSize bounds the entries of one transfer, which the receiver holds in memory.
	maxTransferLogSize = 128 << 20
)

// WriteTransfer writes this disk's applied history: the entries after the
// requester's prefix if the log continues it and they are smaller than an image,
// and otherwise an image of the state. It holds no lock while it writes.
func (d *Disk) WriteTransfer(writer io.Writer, request *wire.TransferRequest) error {
	if err := d.getFailure(); err != nil {
		return err
	}
	current := d.state.Load()
	summary := current.machine.GetSummary()
	if err := checkTransferRequest(request, summary); err != nil {
		return err
	}
	header := &wire.TransferHeader{FormatVersion: uint32(summary.GetClusterFormat())}
	imageSize := minImageSize + imageSizePerGrant*uint64(current.machine.GetGrantCount())
	base, sendsEntries := d.findTransferBase(request, summary, min(imageSize, maxTransferLogSize))
	sendsEntries = sendsEntries && (base.index > 0 || !d.isFullReplayDisabled.Load())
	if sendsEntries {
		header.Base, header.EntryCount = base.toProto(), summary.Index-base.index
	}
	err := frame.Write(writer, encodeMessage(header))
	if err != nil {
		return err
	}
	if sendsEntries {
		err = d.writeEntries(writer, base, summary)
	} else {
		err = d.recordCorruption(current.store.Export(writer, func(image kv.Reader) error { return verifyImage(image, summary.Index) }))
	}
	if err != nil {
		return err
	}
	return frame.Write(writer, encodeMessage(&wire.TransferTrailer{SourceTerm: d.GetMetadata().Term}))
}

// DisableFullReplay makes WriteTransfer send an empty disk an image even if the whole log is smaller.
// Once replicas have derived different outcomes from that log, a replay need not reproduce this disk's state.
func (d *Disk) DisableFullReplay() { d.isFullReplayDisabled.Store(true) }

// verifyImage returns kv.ErrCorrupt unless image is an intact state that includes minIndex.
func verifyImage(image kv.Reader, minIndex uint64) error {
	appliedIndex, err := tables.LoadAppliedIndex(image)
	if err != nil {
		return err
	}
	if appliedIndex < minIndex {
		return fmt.Errorf("%w: the state's files end at index %d, but index %d was flushed", kv.ErrCorrupt, appliedIndex, minIndex)
	}
	return digestkv.VerifyDigest(image)
}

func checkTransferRequest(request *wire.TransferRequest, summary *tables.Summary) error {
	if summary.Index < request.GetMinIndex() {
		return fmt.Errorf("%w: applied index %d is below min_index %d", ErrTransferRefused, summary.Index, request.GetMinIndex())
	}
	isRequester := func(member *wire.Member) bool { return member.RaftId == request.GetRaftId() }
	if request.GetRaftId() != 0 && !slices.ContainsFunc(summary.Membership.Members, isRequester) {
		return fmt.Errorf("%w: the membership at index %d does not contain raft_id %x", ErrTransferRefused, summary.Index, request.GetRaftId())
	}
	return nil
}

// findTransferBase returns the requester's prefix if the log continues it up to summary within maxSize.
func (d *Disk) findTransferBase(request *wire.TransferRequest, summary *tables.Summary, maxSize uint64) (position, bool) {
	requested := decodePosition(&wire.LogPosition{Index: request.GetAppliedIndex(), Hash: request.GetAppliedHash()})
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	base, err := d.index.getPosition(requested.index)
	return base, err == nil && base.hash == requested.hash &&
		base.index <= summary.Index && summary.Index <= d.index.getLastIndex() &&
		d.index.getSize(base.index, summary.Index) <= maxSize
}

func (d *Disk) writeEntries(writer io.Writer, last position, summary *tables.Summary) error {
	var buffer []byte
	for last.index < summary.Index {
		records, err := d.readRecords(last.index+1, summary.Index+1, readBatchSize)
		if err != nil {
			return fmt.Errorf("transfer entries from index %d: %w", last.index+1, err)
		}
		for _, source := range records {
			buffer = appendEntry(buffer[:0], source)
			if err := frame.Write(writer, buffer); err != nil {
				return err
			}
			last = source.position
		}
	}
	if last.hash != summary.Hash {
		return fmt.Errorf("the log through index %d was replaced during the transfer", summary.Index)
	}
	return nil
}
