package state

import (
	"fmt"

	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/wire"
)

// deletedValue is not the encoding of any message.
const deletedValue = "\x00"

// message is a stored value.
type message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// storeReader reads the state as of summary. Apply and Reader share it, so they agree
// on what exists and who may see it.
//
// A storage failure is kept in err, and the failed read reports "not found".
// The owner of a storeReader checks err before it lets any result escape. Operations
// thus return only refusals, which are replicated outcomes, and cannot record a
// local failure as one.
type storeReader struct {
	reader  kv.Reader
	index   *feed.Index
	summary *Summary
	// meter counts the work of reader and of graph, which searches index.
	meter stepMeter
	graph index.Metered
	// actionSetsByName is the cache of getSet.
	actionSetsByName map[string]*wire.StoredActionSet
	// These two are set for a Reader.
	isQuery bool
	purged  *purgedGrants
	// uncommitted holds the values that the current Apply has put, or deletedValue. Scans do not see them.
	uncommitted map[string][]byte
	err         error

	grants     grantTable
	listings   listingTable
	requests   requestTable
	groups     groupTable
	actionSets actionSetTable
	quotas     quotaTable
}

func newStoreReader(reader kv.Reader, checkIndex *feed.Index, summary *Summary) *storeReader {
	r := &storeReader{index: checkIndex, summary: summary}
	r.reader = meteredReader{reader, &r.meter}
	if checkIndex != nil {
		r.graph = checkIndex.NewMetered(&r.meter)
	}
	r.grants, r.listings, r.requests = grantTable{r}, listingTable{r}, requestTable{r}
	r.groups, r.actionSets, r.quotas = groupTable{r}, actionSetTable{r}, quotaTable{r}
	return r
}

func (r *storeReader) setError(err error) {
	if r.err == nil {
		r.err = err
	}
}

// getValue decodes the value of key into target and reports whether there is one.
func (r *storeReader) getValue(key []byte, target message) bool {
	value, found := r.uncommitted[string(key)]
	switch {
	case !found:
		var err error
		value, found, err = r.reader.Get(key)
		r.setError(err)
	case string(value) == deletedValue:
		return false
	default:
		r.meter.countAccess(stepsPerNextKey, value)
	}
	return found && r.decodeValue(key, value, target)
}

func (r *storeReader) decodeValue(key, value []byte, target message) bool {
	if err := target.UnmarshalVT(value); err != nil {
		r.setDecodingError(key, err)
		return false
	}
	return true
}

func (r *storeReader) setDecodingError(key []byte, err error) {
	r.setError(fmt.Errorf("%w: value of key %q: %w", kv.ErrCorrupt, key, err))
}

func (r *storeReader) scanRange(lower, upper []byte, visit func(key, value []byte) bool) {
	r.setError(r.reader.Scan(lower, upper, visit))
}

func (r *storeReader) scanPrefix(prefix []byte, visit func(key, value []byte) bool) {
	r.scanRange(prefix, getPrefixEnd(prefix), visit)
}
