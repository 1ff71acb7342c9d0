package statetest

import (
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/index"
)

// ScopedCopy is the index of an agent.
type ScopedCopy struct {
	*Fixture
	Scope  feed.Scope
	Index  *index.Index
	cursor feed.Cursor
}

func (c *ScopedCopy) NeedsChange(resource model.Pattern) bool { return c.Scope.NeedsChange(resource) }

func (c *ScopedCopy) AddChange(change feed.Change) {
	if c.NeedsChange(change.Resource) {
		testutil.RequireNoError(c, feed.ApplyChange(c.Index, change.Encoded))
	}
}

func (f *Fixture) CopyScope(pattern string) *ScopedCopy {
	reader := f.NewReader()
	c := &ScopedCopy{Fixture: f, Scope: feed.Scope{model.NewPattern(pattern)}, Index: index.New(), cursor: reader.GetSummary().GetCursor()}
	testutil.RequireNoError(f, reader.RecordCheckIndex(feed.NewRecorder(c), func() bool { return true }))
	return c
}

func (c *ScopedCopy) ApplyNewEntries() {
	summary := c.Machine.GetSummary()
	entries, err := c.Machine.GetFeedLog().ReadEntries(c.cursor, summary.Index)
	testutil.RequireNoError(c, err)
	for _, entry := range entries {
		for _, change := range entry.Changes {
			c.AddChange(change)
		}
		c.cursor = entry.Cursor
	}
	c.Index.Reclaim(summary.Floor, 16)
}
