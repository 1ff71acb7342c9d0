package backup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage"
)

// The log does not record whether a replica of version 0.4.0 or 0.5.0 enforced an idempotency.AmbiguousConstraint.
// A replay therefore tries the possibilities on copies of the state, and takes the one with the archive's outcome hash.

const (
	// maxDeferredSize bounds the bytes of entries that wait in memory for an outcome hash.
	maxDeferredSize = 256 << 20
	// maxTrialCount bounds the copies of the state that are loaded for one outcome hash.
	maxTrialCount = 32
)

// constraintFinder follows the cluster format and the time floor through entries that are not applied yet.
type constraintFinder struct {
	format migration.Format
	floor  model.Time
}

func newConstraintFinder(summary *tables.Summary) *constraintFinder {
	return &constraintFinder{summary.GetClusterFormat(), summary.Floor}
}

// appendConstraints appends the ambiguous constraints of entries, which follow those of the previous call.
func (f *constraintFinder) appendConstraints(
	constraints []idempotency.AmbiguousConstraint, entries []*raftpb.Entry,
) ([]idempotency.AmbiguousConstraint, error) {
	for _, entry := range entries {
		if f.format.HasRule(migration.ExpiredLaterIDsRefuseWrites) || storage.IsRestoreEntry(entry) {
			continue
		}
		data, err := storage.DecodeEntryData(entry)
		if err != nil {
			return nil, fmt.Errorf("decode the archived entry %d: %w", entry.GetIndex(), err)
		}
		f.format = max(f.format, migration.DecodeFormat(data.GetClusterFormat()))
		f.floor = max(f.floor, model.Time(data.GetClock().GetEarliestUnixNanos()))
		if !f.format.HasRule(migration.ExpiredLaterIDsRefuseWrites) {
			constraints = append(constraints, idempotency.ListAmbiguousConstraints(entry.GetIndex(), data, f.floor)...)
		}
	}
	return constraints, nil
}

// selectEnforcedConstraints returns the subset of ambiguous with which batches lead from the state of disk to their last outcome hash.
func selectEnforcedConstraints(
	disk *storage.Disk, batches []replayBatch, ambiguous []idempotency.AmbiguousConstraint,
) ([]idempotency.AmbiguousConstraint, error) {
	image, err := os.CreateTemp("", "grantd-replay-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(image.Name())
	defer image.Close()
	if err := disk.WriteImage(image); err != nil {
		return nil, fmt.Errorf("copy the state to %s: %w", image.Name(), err)
	}
	expected := batches[len(batches)-1].outcomeHash
	var actual uint64
	for _, enforced := range listSubsets(ambiguous) {
		if actual, err = replayOnCopy(image, batches, enforced); err != nil || actual == expected {
			return enforced, err
		}
	}
	return nil, newOutcomeHashError(actual, expected, ambiguous)
}

// listSubsets returns at most maxTrialCount subsets of constraints, starting with the empty one and the full one.
func listSubsets(constraints []idempotency.AmbiguousConstraint) [][]idempotency.AmbiguousConstraint {
	subsets := [][]idempotency.AmbiguousConstraint{nil}
	for _, constraint := range constraints {
		for _, subset := range subsets {
			if len(subsets) < maxTrialCount {
				subsets = append(subsets, append(slices.Clip(subset), constraint))
			}
		}
	}
	// The last element is the full subset, unless the limit has cut the list.
	return slices.Insert(subsets[:len(subsets)-1], 1, constraints)
}

// replayOnCopy returns the outcome hash after batches, which it applies to a temporary disk with the state in image.
func replayOnCopy(image io.ReadSeeker, batches []replayBatch, enforced []idempotency.AmbiguousConstraint) (outcomeHash uint64, _ error) {
	if _, err := image.Seek(0, io.SeekStart); err != nil {
		return 0, err
	}
	directory, err := os.MkdirTemp("", "grantd-replay-")
	if err != nil {
		return 0, err
	}
	err = useDisk(directory, storage.Options{}, false, func(disk *storage.Disk) error {
		if err := disk.LoadTransfer(image); err != nil {
			return err
		}
		for _, batch := range batches {
			if err := disk.ReplayEntries(batch.Entries, enforced...); err != nil {
				return err
			}
		}
		outcomeHash = disk.GetMachine().GetSummary().GetOutcomeHash()
		return nil
	})
	return outcomeHash, errors.Join(err, os.RemoveAll(directory))
}

// newOutcomeHashError takes the ambiguous constraints that follow the last matching outcome hash.
func newOutcomeHashError(actual, expected uint64, ambiguous []idempotency.AmbiguousConstraint) error {
	if len(ambiguous) == 0 {
		return fmt.Errorf("the outcome hash is %016x, but the cluster had %016x, so the state before them was damaged; use another backup",
			actual, expected)
	}
	return fmt.Errorf("the outcome hash is %016x, but the cluster had %016x; the entries %v have writes that versions 0.4.0 and 0.5.0 "+
		"could either execute or refuse, and no tried combination has that hash; use a backup from after them, or end the replay before them",
		actual, expected, listIndexes(ambiguous))
}

// listIndexes returns the distinct log indexes of constraints, which are in log order.
func listIndexes(constraints []idempotency.AmbiguousConstraint) (indexes []uint64) {
	for _, constraint := range constraints {
		indexes = append(indexes, constraint.Index)
	}
	return slices.Compact(indexes)
}
