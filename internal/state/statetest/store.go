package statetest

import "polaris.example/grantd/internal/state/kv"

// CountingStore counts the reads and the changed keys of an Apply.
type CountingStore struct {
	kv.Store
	ReadCount, ChangeCount int
	// GetError, if set, fails every Get.
	GetError error
}

func (s *CountingStore) Get(key []byte) ([]byte, bool, error) {
	s.ReadCount++
	if s.GetError != nil {
		return nil, false, s.GetError
	}
	return s.Store.Get(key)
}

func (s *CountingStore) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	s.ReadCount++
	return s.Store.Scan(lower, upper, visit)
}

func (s *CountingStore) NewBatch() kv.Batch { return countingBatch{s.Store.NewBatch(), s} }

type countingBatch struct {
	kv.Batch
	store *CountingStore
}

func (b countingBatch) Set(key, value []byte) {
	b.store.ChangeCount++
	b.Batch.Set(key, value)
}

func (b countingBatch) Delete(key []byte) {
	b.store.ChangeCount++
	b.Batch.Delete(key)
}
