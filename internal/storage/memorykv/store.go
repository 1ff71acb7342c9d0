package memorykv

import (
	"io"

	"polaris.example/grantd/internal/state/kv"
)

// store is an open handle on a database.
type store struct {
	volume  *Volume
	db      *database
	profile kv.Profile
	closed  bool
}

func (s *store) checkReadable() error {
	switch {
	case s.volume.crashed:
		return ErrCrashed
	case s.closed:
		return kv.ErrClosed
	case s.db.corrupt:
		return kv.ErrCorrupt
	}
	return nil
}

func (s *store) admitWrite() error {
	if s.closed {
		return kv.ErrClosed
	}
	return s.volume.admitWrite()
}

// freezeTree returns an immutable view, so that a scan holds no lock while it calls visit.
func (s *store) freezeTree() (snapshot, error) {
	s.volume.mutex.Lock()
	defer s.volume.mutex.Unlock()
	if err := s.checkReadable(); err != nil {
		return snapshot{}, err
	}
	if s.db.frozen == nil {
		s.db.frozen = s.db.tree.Clone()
	}
	return snapshot{s.db.frozen}, nil
}

func (s *store) Get(key []byte) ([]byte, bool, error) {
	s.volume.mutex.Lock()
	defer s.volume.mutex.Unlock()
	if err := s.checkReadable(); err != nil {
		return nil, false, err
	}
	return snapshot{s.db.tree}.Get(key)
}

func (s *store) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	view, err := s.freezeTree()
	if err != nil {
		return err
	}
	return view.Scan(lower, upper, visit)
}

func (s *store) ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error {
	view, err := s.freezeTree()
	if err != nil {
		return err
	}
	return view.ScanReverse(lower, upper, visit)
}

func (s *store) EstimateSize(lower, upper []byte) (size uint64, err error) {
	err = s.Scan(lower, upper, func(key, value []byte) bool {
		size += uint64(len(key) + len(value))
		return true
	})
	return size, err
}

func (s *store) NewSnapshot() (kv.Snapshot, error) {
	view, err := s.freezeTree()
	if err != nil {
		return nil, err
	}
	return view, nil
}

func (s *store) Export(writer io.Writer, verify func(kv.Reader) error) error {
	view, err := s.freezeTree()
	if err == nil && verify != nil {
		err = verify(view)
	}
	if err != nil {
		return err
	}
	return writeImage(writer, view.tree)
}

func (s *store) Flush() error {
	s.volume.mutex.Lock()
	defer s.volume.mutex.Unlock()
	if err := s.admitWrite(); err != nil {
		return err
	}
	s.db.undoLog = nil
	return nil
}

func (s *store) Close() error {
	s.volume.mutex.Lock()
	defer s.volume.mutex.Unlock()
	if !s.closed {
		s.closed, s.db.open = true, false
	}
	return nil
}

func (s *store) NewBatch() kv.Batch { return &batch{store: s} }

type changeKind uint8

const (
	changeSet changeKind = iota
	changeDelete
	changeDeleteRange // item.value is the upper bound
)

type change struct {
	kind changeKind
	item *item
}

type batch struct {
	store   *store
	changes []change
}

func (b *batch) Set(key, value []byte)           { b.addChange(changeSet, key, value) }
func (b *batch) Delete(key []byte)               { b.addChange(changeDelete, key, nil) }
func (b *batch) DeleteRange(lower, upper []byte) { b.addChange(changeDeleteRange, lower, upper) }

func (b *batch) addChange(kind changeKind, key, value []byte) {
	buffer := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
	b.changes = append(b.changes, change{kind, &item{key: buffer[:len(key):len(key)], value: buffer[len(key):]}})
}

func (b *batch) Commit(sync bool) error {
	s := b.store
	if sync && s.profile == kv.ProfileState {
		return kv.ErrSyncUnsupported
	}
	s.volume.mutex.Lock()
	defer s.volume.mutex.Unlock()
	if err := s.admitWrite(); err != nil {
		return err
	}
	s.db.applyBatch(b.changes)
	if sync {
		s.db.undoLog = nil
	}
	return nil
}
