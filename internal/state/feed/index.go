package feed

import (
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index"
)

// unrecorded is the methods of index.Index that change no decision. One that does belongs in Recorder.
type unrecorded interface {
	Decide(query model.Query, at model.Horizon, interval model.Interval) model.Decision
	GetRevokedIndex(id model.ID, index uint64) uint64
	NewMetered(counter index.StepCounter) index.Metered
	GetWriterStepCount() int
	ListGroupsByExpiry(member string, expiresAt model.Time, at model.Horizon) []string
	ListNamesWithUppercase() []string
	GetLastReclaimedExpiry() model.Time
	MayHaveDependents(id model.ID) bool
	GetSize() index.Size
	Reclaim(floor model.Time, budget int)
}

// Index is a check index whose writes are recorded in a Log. The rules of index.Index for concurrent use apply.
type Index struct {
	unrecorded
	Recorder
	log     *Log
	pending changeList
}

// changeList collects the changes of one log entry. It drops them once they exceed what log retains.
type changeList struct {
	log       *Log
	changes   []Change
	size      int
	isDropped bool
}

func (l *changeList) NeedsChange(model.Pattern) bool { return !l.isDropped }

// AddChange copies change.Resource, whose text may refer to a buffer of the caller.
func (l *changeList) AddChange(change Change) {
	change.Resource.Text = strings.Clone(change.Resource.Text)
	l.changes = append(l.changes, change)
	if l.size += change.getSize(); !l.log.canRetain(l.size) {
		l.changes, l.isDropped = nil, true
	}
}

// NewIndex returns the recording form of target, which holds the state at the end of log.
func NewIndex(target *index.Index, log *Log) *Index {
	x := &Index{unrecorded: target, log: log, pending: changeList{log: log}}
	x.Recorder = Recorder{sink: &x.pending, target: target}
	return x
}

// NewTrial returns an Index that reads x, and whose writes have no effect.
func (x *Index) NewTrial() *Index {
	return &Index{unrecorded: x.unrecorded, Recorder: Recorder{sink: &changeList{isDropped: true}}}
}

// FinishEntry appends the writes since the last call to the log, as those of the entry at cursor.
func (x *Index) FinishEntry(cursor Cursor) {
	if x.pending.isDropped {
		x.log.restartAt(cursor)
	} else {
		x.log.AppendEntry(Entry{Cursor: cursor, Changes: slices.Clone(x.pending.changes)})
	}
	clear(x.pending.changes)
	x.pending = changeList{log: x.log, changes: x.pending.changes[:0]}
}

// GetLog returns the recent changes.
func (x *Index) GetLog() *Log { return x.log }
