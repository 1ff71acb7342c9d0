package tables

import (
	"fmt"

	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/metering"
	"polaris.example/grantd/internal/wire"
)

// deletedValue is not the encoding of any message.
const deletedValue = "\x00"

// Message is a stored value.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	decodable
}

type decodable interface{ UnmarshalVT(data []byte) error }

// View reads the state as of Summary. Writes and queries share it, so they agree
// on what exists and who may see it.
//
// A storage failure is kept in err, and the failed read reports "not found".
// The owner of a View checks GetError before it lets any result escape. Operations
// thus return only refusals, which are replicated outcomes, and cannot record a
// local failure as one.
type View struct {
	reader  kv.Reader
	index   *feed.Index
	Summary *Summary
	// Meter counts the work of reader and of Graph, which searches index.
	Meter metering.Meter
	Graph index.Metered
	// actionSetsByName is the cache of GetSet.
	actionSetsByName map[string]*wire.StoredActionSet
	// isQuery and purged are set for a Snapshot.
	isQuery bool
	purged  *purgedGrants
	// uncommitted holds the values that the current Transaction has put or read, or deletedValue. Scans do not see them.
	uncommitted map[string][]byte
	// outerUncommitted is, in a trial, the uncommitted of its transaction.
	outerUncommitted map[string][]byte
	// observeRead, unless nil, gets the result of each Get of reader.
	observeRead func(key, value []byte, found bool)
	err         error

	Grants     GrantTable
	Listings   ListingTable
	Requests   RequestTable
	Groups     GroupTable
	ActionSets ActionSetTable
	Quotas     QuotaTable
}

func newView(reader kv.Reader, checkIndex *feed.Index, summary *Summary) *View {
	v := &View{index: checkIndex, Summary: summary}
	v.reader = v.Meter.WrapReader(reader)
	if checkIndex != nil {
		v.Graph = checkIndex.NewMetered(&v.Meter)
	}
	v.Grants = GrantTable{v}
	v.Listings = ListingTable{v}
	v.Requests = RequestTable{v}
	v.Groups = GroupTable{v}
	v.ActionSets = ActionSetTable{v}
	v.Quotas = QuotaTable{v}
	return v
}

// GetError returns the first storage failure, or nil.
func (v *View) GetError() error { return v.err }

// SetError records err unless there is an earlier failure.
func (v *View) SetError(err error) {
	if v.err == nil {
		v.err = err
	}
}

// getValue decodes the value of key into target and reports whether there is one.
func (v *View) getValue(key []byte, target decodable) bool {
	value, found := v.uncommitted[string(key)]
	if !found && v.outerUncommitted != nil {
		value, found = v.outerUncommitted[string(key)]
	}
	switch {
	case !found:
		var err error
		value, found, err = v.reader.Get(key)
		if v.SetError(err); v.observeRead != nil {
			v.observeRead(key, value, found)
		}
	case string(value) == deletedValue:
		return false
	default:
		v.Meter.CountAccess(metering.StepsPerNextKey, value)
	}
	return found && v.decodeValue(key, value, target)
}

func (v *View) decodeValue(key, value []byte, target decodable) bool {
	if err := target.UnmarshalVT(value); err != nil {
		v.setDecodingError(key, err)
		return false
	}
	return true
}

func (v *View) setDecodingError(key []byte, err error) {
	v.SetError(fmt.Errorf("%w: value of key %q: %w", kv.ErrCorrupt, key, err))
}

func (v *View) scanRange(lower, upper []byte, visit func(key, value []byte) bool) {
	v.SetError(v.reader.Scan(lower, upper, visit))
}

func (v *View) scanPrefix(prefix []byte, visit func(key, value []byte) bool) {
	v.scanRange(prefix, getPrefixEnd(prefix), visit)
}
