package storage_test

import (
	"runtime/debug"
	"testing"
	"weak"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/storage"
)

func TestIndexOfARejectedCheckpointIsReleasedBeforeTheRebuild(t *testing.T) {
	f := newCheckpointFixture(t, 1)
	f.completeCheckpoint()
	f.commitWrites(5)
	testutil.RequireNoError(t, f.disk.Close())
	content := f.readCheckpoint()
	f.writeCheckpoint(content[:len(content)-1])

	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var indexes []weak.Pointer[index.Index]
	newIndex := func() *index.Index {
		for _, earlier := range indexes {
			testutil.RequireEqual(t, "an earlier index is retained", earlier.Value() != nil, false)
		}
		created := index.New()
		indexes = append(indexes, weak.Make(created))
		return created
	}
	openDisk(t, f.volume, storage.Options{Checkpoint: f.options, State: state.Options{NewIndex: newIndex}})
	testutil.RequireEqual(t, "index count", len(indexes), 2)
}

// addUnstoredGrant damages the index with a grant that the state lacks, and whose ID is indexOffset entries ahead.
func (f *checkpointFixture) addUnstoredGrant(query model.Query, indexOffset uint64) {
	machine := f.disk.GetMachine()
	machine.GetIndex().Add(model.Record{
		ID: model.NewID(machine.GetSummary().Index+indexOffset, 100, [16]byte{1}), Subject: query.Subject, Resource: query.Resource,
		Actions: []string{query.Action}, ExpiresAt: model.MaxTime,
	})
}

func TestPanicInApplyIsNotRepeatedByTheCheckpoint(t *testing.T) {
	f := newCheckpointFixture(t, 1)
	f.addUnstoredGrant(model.Query{Subject: "mallory", Action: "read", Resource: "data"}, 1000)
	f.completeCheckpoint()
	func() {
		defer func() { testutil.RequireEqual(t, "apply panicked", recover() != nil, true) }()
		for range 100 {
			f.commitWrites(1)
			f.disk.AdvanceCheckpoint()
		}
	}()
	testutil.RequireEqual(t, "the checkpoint is loaded", f.restartAndCompare(), false)
}
