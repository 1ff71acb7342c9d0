package checkprocess

import (
	"sync"

	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/wire"
)

// maxCachedCallerCount leaves room for the caller of every connection, and as many that have gone.
const maxCachedCallerCount = 2 * authn.MaxConnections

// rightsCache holds what the replica last said of each caller. A connection presents the same pointer with all its checks.
type rightsCache struct {
	mutex    sync.RWMutex
	byCaller map[*wire.Caller]check.CallerRights
}

// findRights returns the zero value, which no view accepts, for an unknown caller.
func (c *rightsCache) findRights(caller *wire.Caller) check.CallerRights {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.byCaller[caller]
}

func (c *rightsCache) storeRights(caller *wire.Caller, rights check.CallerRights) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byCaller == nil || len(c.byCaller) >= maxCachedCallerCount {
		c.byCaller = map[*wire.Caller]check.CallerRights{}
	}
	c.byCaller[caller] = rights
}
