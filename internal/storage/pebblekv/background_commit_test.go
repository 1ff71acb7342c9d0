package pebblekv

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/kv"
)

func TestOperationsSeeABackgroundCommit(t *testing.T) {
	volume, err := OpenVolume(t.TempDir(), Options{})
	testutil.RequireNoError(t, err)
	defer volume.Close()
	opened, err := volume.Open("state", kv.ProfileState)
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, opened.Close()) }()
	key, keyEnd := []byte("z"), []byte("zz")
	readValue := func(reader kv.Reader) string {
		value, _, err := reader.Get(key)
		testutil.RequireNoError(t, err)
		return string(value)
	}
	readers := map[string]func() string{
		"get": func() string { return readValue(opened) },
		"scan": func() (result string) {
			testutil.RequireNoError(t, opened.Scan(key, nil, func(_, value []byte) bool {
				result = string(value)
				return false
			}))
			return result
		},
		"snapshot": func() string {
			view, err := opened.NewSnapshot()
			testutil.RequireNoError(t, err)
			defer view.Close()
			return readValue(view)
		},
		"flush": func() string {
			testutil.RequireNoError(t, opened.Flush())
			testutil.RequireNoError(t, opened.Close())
			opened, err = volume.Open("state", kv.ProfileState)
			testutil.RequireNoError(t, err)
			return readValue(opened)
		},
	}
	commitChange := func(paddingKeyCount int, change func(kv.Batch)) {
		changes := opened.NewBatch()
		for number := range paddingKeyCount {
			changes.Set(fmt.Appendf(nil, "padding %d", number), nil)
		}
		change(changes)
		testutil.RequireNoError(t, changes.Commit(false))
	}
	const backgroundKeyCount = minBackgroundBatchSize / 8
	for name, read := range readers {
		setValue := func(changes kv.Batch) { changes.Set(key, []byte(name)) }
		commitChange(backgroundKeyCount, setValue)
		testutil.RequireEqual(t, name+" after a set", read(), name)
		commitChange(backgroundKeyCount, func(changes kv.Batch) { changes.DeleteRange([]byte("y"), keyEnd) })
		testutil.RequireEqual(t, name+" after a range delete", read(), "")
		for _, paddingKeyCount := range []int{0, backgroundKeyCount} {
			commitChange(4*backgroundKeyCount, setValue)
			commitChange(paddingKeyCount, func(changes kv.Batch) { changes.Delete(key) })
			testutil.RequireEqual(t, name+" after a set and a delete", read(), "")
		}
	}
}
