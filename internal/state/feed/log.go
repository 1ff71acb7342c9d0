package feed

import (
	"errors"
	"slices"
	"sync"
	"unsafe"

	"polaris.example/grantd/internal/wire"
)

// DefaultLogSize keeps about two minutes of changes at 400 writes a second.
const DefaultLogSize = 16 << 20

// extensionFactor bounds what a Log retains during ExtendRetention, as a multiple of its size.
const extensionFactor = 16

// The errors of Log.ReadEntries.
var (
	ErrCursorAhead   = errors.New("the cursor's index is not applied yet")
	ErrCursorUnknown = errors.New("the cursor is older than the retained changes, or from another history")
)

// Cursor names a log entry of one history. The zero value names none.
type Cursor struct {
	Index uint64
	// Hash is the hash chain's value at Index.
	Hash [32]byte
}

// DecodeCursor returns the zero Cursor for nil.
func DecodeCursor(encoded *wire.FeedCursor) Cursor {
	cursor := Cursor{Index: encoded.GetIndex()}
	copy(cursor.Hash[:], encoded.GetHash())
	return cursor
}

// ToProto returns nil for the zero Cursor.
func (c Cursor) ToProto() *wire.FeedCursor {
	if c.Index == 0 {
		return nil
	}
	return &wire.FeedCursor{Index: c.Index, Hash: c.Hash[:]}
}

// Entry is the changes of one log entry. It is immutable.
type Entry struct {
	Cursor  Cursor
	Changes []Change
}

func (e *Entry) getSize() int {
	size := int(unsafe.Sizeof(*e))
	for _, change := range e.Changes {
		size += change.getSize()
	}
	return size
}

func (c Change) getSize() int { return int(unsafe.Sizeof(c)) + len(c.Resource.Text) + len(c.Encoded) }

// Log holds the changes of the latest log entries in memory. Every replica keeps one,
// with or without agents, so that the agents of a failed parent resume elsewhere
// without a snapshot. Readers hold only a Cursor, so a slow one costs no memory.
// It is safe for concurrent use.
type Log struct {
	maxSize int

	mutex sync.RWMutex
	// entries[i].Cursor.Index == base.Index + 1 + i.
	base    Cursor
	entries []Entry
	size    int
	// extensionCount is the number of calls of ExtendRetention that have not ended.
	extensionCount int
}

// NewLog returns a Log that starts after base, and retains about maxSize bytes.
func NewLog(base Cursor, maxSize int) *Log { return &Log{base: base, maxSize: maxSize} }

// AppendEntry adds the entry that follows the last one, and drops the oldest beyond the size limit.
func (l *Log) AppendEntry(entry Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries = append(l.entries, entry)
	l.size += entry.getSize()
	l.dropOldestEntries()
}

// restartAt drops all entries, and continues after base.
func (l *Log) restartAt(base Cursor) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.base, l.entries, l.size = base, nil, 0
}

// canRetain reports whether an entry of size is within the size limit.
func (l *Log) canRetain(size int) bool {
	if size <= l.maxSize {
		return true
	}
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return size <= l.getSizeLimit()
}

func (l *Log) getSizeLimit() int {
	if l.extensionCount > 0 {
		return l.maxSize * extensionFactor
	}
	return l.maxSize
}

func (l *Log) dropOldestEntries() {
	for ; l.size > l.getSizeLimit(); l.entries = l.entries[1:] {
		l.base = l.entries[0].Cursor
		l.size -= l.entries[0].getSize()
	}
}

// ExtendRetention raises the size limit until the result is called, once, so that a reader can continue after a long snapshot.
func (l *Log) ExtendRetention() (endExtension func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.extensionCount++
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.extensionCount--; l.extensionCount == 0 && l.size > l.maxSize {
			l.dropOldestEntries()
			// The array would keep the dropped entries.
			l.entries = slices.Clone(l.entries)
		}
	}
}

// ReadEntries returns the entries after cursor, up to lastIndex, which must have been appended.
func (l *Log) ReadEntries(cursor Cursor, lastIndex uint64) ([]Entry, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	switch {
	case cursor.Index > lastIndex:
		return nil, ErrCursorAhead
	case cursor.Index == 0 || cursor.Index < l.base.Index || cursor != l.getCursor(cursor.Index):
		return nil, ErrCursorUnknown
	default:
		return l.entries[cursor.Index-l.base.Index : lastIndex-l.base.Index], nil
	}
}

func (l *Log) getCursor(index uint64) Cursor {
	if index == l.base.Index {
		return l.base
	}
	return l.entries[index-l.base.Index-1].Cursor
}
