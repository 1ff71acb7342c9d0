package digestkv

import (
	"bytes"
	"slices"
	"sync"

	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
)

var grantRange = keyRange{[]byte{keyspace.PrefixGrant}, []byte{keyspace.PrefixGrant + 1}}

// GrantScan is a reader of an immutable state. It hashes the grants that its caller scans, which saves OpenStore a second scan.
type GrantScan struct {
	kv.SizedReader

	mutex sync.Mutex
	// contents describes ranges, each of which a Scan has read to its end.
	contents contents
	ranges   []keyRange
}

// Scan implements kv.Reader.
func (s *GrantScan) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(lower, grantRange.lower) < 0 || bytes.Compare(lower, upper) >= 0 || bytes.Compare(upper, grantRange.upper) > 0 {
		return s.SizedReader.Scan(lower, upper, visit)
	}
	var part contents
	isComplete := true
	err := s.SizedReader.Scan(lower, upper, func(key, value []byte) bool {
		part.addItem(key, value)
		isComplete = visit(key, value)
		return isComplete
	})
	if err == nil && isComplete {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.contents.addContents(&part)
		s.ranges = append(s.ranges, keyRange{bytes.Clone(lower), bytes.Clone(upper)})
	}
	return err
}

// isComplete reports whether the scans, which must have ended, have read each grant exactly once. s may be nil.
func (s *GrantScan) isComplete() bool {
	if s == nil {
		return false
	}
	slices.SortFunc(s.ranges, func(a, b keyRange) int { return bytes.Compare(a.lower, b.lower) })
	end := grantRange.lower
	for _, r := range s.ranges {
		if !bytes.Equal(r.lower, end) {
			return false
		}
		end = r.upper
	}
	return bytes.Equal(end, grantRange.upper)
}
