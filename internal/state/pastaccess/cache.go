package pastaccess

import (
	"slices"
	"sync"

	"polaris.example/grantd/internal/state/auditlog"
)

const (
	maxCachedLoaderCount = 16
	maxCachedEventCount  = 2 * maxEventCount
)

// Cache keeps the Loaders of the lookups that have further pages. One that is missing is
// started again, with the same result. The zero value is empty, and it is safe for concurrent use.
type Cache struct {
	mutex sync.Mutex
	// loaders has the least recently used first.
	loaders []*Loader
}

// TakeLoader removes the Loader of question and returns it, or returns a new one that starts from baseline.
func (c *Cache) TakeLoader(question Question, baseline *auditlog.Baseline) *Loader {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.loaders, func(l *Loader) bool { return l.question == question })
	if index < 0 {
		return newLoader(question, baseline)
	}
	taken := c.loaders[index]
	c.loaders = slices.Delete(c.loaders, index, index+1)
	return taken
}

// PutLoader keeps added for the next page of its lookup.
func (c *Cache) PutLoader(added *Loader) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.loaders = append(c.loaders, added)
	eventCount := 0
	for index, l := range slices.Backward(c.loaders) {
		if eventCount += len(l.events); eventCount > maxCachedEventCount || len(c.loaders)-index > maxCachedLoaderCount {
			c.loaders = slices.Delete(c.loaders, 0, index+1)
			return
		}
	}
}
