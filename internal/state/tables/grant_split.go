package tables

import (
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/wire"
)

// LoadAppliedIndex returns the log index of the state in reader, without the rest of its summary.
func LoadAppliedIndex(reader kv.Reader) (uint64, error) {
	view := newView(reader, nil, nil)
	var progress wire.StoredProgress
	view.getValue(ProgressKey, &progress)
	return progress.Index, view.err
}

// ListGrantSplitKeys returns at least one key. The keys ascend, and divide the grants into ranges for a parallel scan.
func ListGrantSplitKeys(store kv.Store) (splitKeys [][]byte, err error) {
	appliedIndex, err := LoadAppliedIndex(store)
	if err != nil {
		return nil, err
	}
	source := loader{newView(store, nil, &Summary{Index: appliedIndex})}
	source.splitGrants(store, func(upper []byte) { splitKeys = append(splitKeys, upper) })
	return splitKeys, source.err
}
