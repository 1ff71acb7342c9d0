package witness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/model"
)

// A mark file is one record, which fits a sector: a flag that is 1 if the mark was saved on the
// write path, the mark's length, the padded mark, and a CRC-32 of the cluster ID, the node and those bytes.
// The padding ends with the term and index of SavedMark.Commit and the first bytes of the peer key,
// or with zeros if a release before format 4 wrote it.
const (
	markRecordBodySize = 2 + MaxMarkLength
	markRecordSize     = markRecordBodySize + crc32.Size
	keyPrefixSize      = 8
	keyPrefixOffset    = markRecordBodySize - keyPrefixSize
	commitIndexOffset  = keyPrefixOffset - 8
	commitTermOffset   = commitIndexOffset - 8

	markSyncInterval = time.Second
)

// MarkFileOptions configures OpenMarkFile.
type MarkFileOptions struct {
	Path, ClusterID, Node string
	// PeerKey is the public key of this machine.
	PeerKey []byte
	// IsBeyondRestore says that Path is never restored. Save then returns only once the mark is durable.
	IsBeyondRestore bool
	Logger          *slog.Logger
}

// MarkFile keeps the disk mark across a reboot, outside the data directory. The replica
// writes it, so that no write depends on the witness process. It is safe for concurrent use.
type MarkFile struct {
	options     MarkFileOptions
	file        *os.File
	initialMark model.SavedMark
	// otherKeyPrefix is the prefix of the peer key of initialMark, if only that key keeps IsLatest false.
	otherKeyPrefix []byte

	// mutex serializes Save, and is held during I/O only with IsBeyondRestore.
	mutex sync.Mutex
	// pending holds the newest record that is not written yet.
	pending    chan []byte
	closed     chan struct{}
	goroutines sync.WaitGroup
}

// OpenMarkFile locks the file, which it creates if necessary. A record that is damaged, or
// belongs to another cluster or node, counts as none.
func OpenMarkFile(options MarkFileOptions) (*MarkFile, error) {
	file, err := os.OpenFile(options.Path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	f := &MarkFile{options: options, file: file, pending: make(chan []byte, 1), closed: make(chan struct{})}
	if err := f.loadMark(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", options.Path, err), file.Close())
	}
	if !options.IsBeyondRestore {
		// A slow sync must not delay the next write, which already survives a crash of the process.
		f.goroutines.Go(f.writePendingMarks)
		f.goroutines.Go(f.syncPeriodically)
	}
	return f, nil
}

func (f *MarkFile) loadMark() error {
	if err := unix.Flock(int(f.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("lock the file, which no other replica process may use: %w", err)
	}
	record, err := io.ReadAll(io.LimitReader(f.file, markRecordSize+1))
	if err != nil {
		return err
	}
	if len(record) != 0 && len(record) != markRecordSize {
		return fmt.Errorf("the file is not a saved mark, which has %d bytes; it was left unchanged", markRecordSize)
	}
	wasSynchronous := false
	if len(record) != 0 && f.computeChecksum(record[:markRecordBodySize]) == binary.BigEndian.Uint32(record[markRecordBodySize:]) {
		wasSynchronous = record[0] == 1
		f.initialMark.Mark = record[2 : 2+min(record[1], MaxMarkLength)]
		f.initialMark.Commit = model.LogPosition{
			Term: binary.BigEndian.Uint64(record[commitTermOffset:]), Index: binary.BigEndian.Uint64(record[commitIndexOffset:]),
		}
		keyPrefix := record[keyPrefixOffset:markRecordBodySize]
		f.initialMark.HasOtherKey = binary.BigEndian.Uint64(keyPrefix) != 0 && !bytes.HasPrefix(f.options.PeerKey, keyPrefix)
		f.initialMark.IsLatest = wasSynchronous && f.options.IsBeyondRestore && !f.initialMark.HasOtherKey
		if wasSynchronous && f.options.IsBeyondRestore && f.initialMark.HasOtherKey {
			f.otherKeyPrefix = keyPrefix
		}
	}
	if wasSynchronous && !f.options.IsBeyondRestore {
		// The flag must not outlast the first sync that this record misses.
		return errors.Join(f.writeRecord(f.encodeRecord(f.initialMark.Mark, f.initialMark.Commit)), f.syncFile())
	}
	directory, err := os.Open(filepath.Dir(f.options.Path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (f *MarkFile) computeChecksum(body []byte) uint32 {
	return crc32.ChecksumIEEE(append(fmt.Appendf(nil, "%q%q", f.options.ClusterID, f.options.Node), body...))
}

func (f *MarkFile) encodeRecord(mark []byte, commit model.LogPosition) []byte {
	body := make([]byte, markRecordBodySize, markRecordSize)
	if f.options.IsBeyondRestore {
		body[0] = 1
	}
	body[1] = byte(copy(body[2:commitTermOffset], mark))
	binary.BigEndian.PutUint64(body[commitTermOffset:], commit.Term)
	binary.BigEndian.PutUint64(body[commitIndexOffset:], commit.Index)
	copy(body[keyPrefixOffset:], f.options.PeerKey)
	return binary.BigEndian.AppendUint32(body, f.computeChecksum(body))
}

func (f *MarkFile) writeRecord(record []byte) error {
	_, err := f.file.WriteAt(record, 0)
	return err
}

func (f *MarkFile) syncFile() error { return unix.Fdatasync(int(f.file.Fd())) }

// GetInitialMark returns the mark that the file held when it was opened.
func (f *MarkFile) GetInitialMark() model.SavedMark { return f.initialMark }

// ResolveInitialMark is GetInitialMark, except that a mark beyond restore outlasts a rotation of the peer key.
// peerKeys are this node's keys in the disk's node list. A rotation lists both keys there, and a replacement never does.
func (f *MarkFile) ResolveInitialMark(peerKeys [][]byte) model.SavedMark {
	isListed := func(prefix []byte) bool {
		return slices.ContainsFunc(peerKeys, func(key []byte) bool { return bytes.HasPrefix(key, prefix) })
	}
	saved := f.GetInitialMark()
	if f.otherKeyPrefix != nil && isListed(f.otherKeyPrefix) && isListed(f.options.PeerKey) {
		saved.IsLatest, saved.HasOtherKey = true, false
	}
	return saved
}

// Save replaces the mark. Without IsBeyondRestore it neither blocks nor fails.
// After an error, nothing may depend on the sync that mark describes.
func (f *MarkFile) Save(mark []byte, commit model.LogPosition) error {
	record := f.encodeRecord(mark, commit)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.options.IsBeyondRestore {
		if err := errors.Join(f.writeRecord(record), f.syncFile()); err != nil {
			return fmt.Errorf("save the disk mark in %s: %w", f.options.Path, err)
		}
		return nil
	}
	select {
	case <-f.pending:
	default:
	}
	f.pending <- record
	return nil
}

func (f *MarkFile) writePendingMarks() {
	isFailing := false
	for record := range f.pending {
		err := f.writeRecord(record)
		if err != nil && !isFailing {
			f.options.Logger.Error("cannot save the disk mark", "error", err)
		}
		isFailing = err != nil
	}
}

func (f *MarkFile) syncPeriodically() {
	ticker := time.NewTicker(markSyncInterval)
	defer ticker.Stop()
	for {
		select {
		case <-f.closed:
			return
		case <-ticker.C:
			if err := f.syncFile(); err != nil {
				f.options.Logger.Error("cannot sync the saved disk mark", "path", f.options.Path, "error", err)
			}
		}
	}
}

// Close makes the last mark durable and unlocks the file. Save must not be called during or after it.
func (f *MarkFile) Close() error {
	close(f.pending)
	close(f.closed)
	f.goroutines.Wait()
	return errors.Join(f.syncFile(), unix.Flock(int(f.file.Fd()), unix.LOCK_UN), f.file.Close())
}
