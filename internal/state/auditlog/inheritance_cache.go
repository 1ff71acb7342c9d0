package auditlog

import (
	"slices"
	"sync"
)

const (
	// maxCachedEntryCount bounds the entries of all cached histories.
	maxCachedEntryCount = 2 * maxInheritanceEntryCount
	// maxCachedHistoryCount bounds the unfinished searches that a replica can continue without reading their history again.
	maxCachedHistoryCount = 256
)

type inheritanceKey struct {
	historyID, lastSequence uint64
	// member is a subject or a group key.
	member string
}

// InheritanceCache keeps the membership histories of unfinished searches. A page token cannot carry one: it
// is large, and a caller could edit it to read the events of other groups. A history that is missing is read again.
// The zero value is empty, and it is safe for concurrent use.
type InheritanceCache struct {
	mutex sync.Mutex
	// histories has the least recently used first.
	histories  []*inheritance
	entryCount int
}

// takeHistory removes the history with key and returns it, or returns nil.
func (c *InheritanceCache) takeHistory(key inheritanceKey) *inheritance {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.histories, func(h *inheritance) bool { return h.inheritanceKey == key })
	if index < 0 {
		return nil
	}
	return c.removeHistoryLocked(index)
}

func (c *InheritanceCache) putHistory(history *inheritance) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.histories, c.entryCount = append(c.histories, history), c.entryCount+history.entryCount
	for len(c.histories) > maxCachedHistoryCount || c.entryCount > maxCachedEntryCount {
		c.removeHistoryLocked(0)
	}
}

func (c *InheritanceCache) removeHistoryLocked(index int) *inheritance {
	removed := c.histories[index]
	c.histories, c.entryCount = slices.Delete(c.histories, index, index+1), c.entryCount-removed.entryCount
	return removed
}
