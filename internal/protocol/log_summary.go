package protocol

import (
	"polaris.example/grantd/internal/protocol/localdisk"
	"polaris.example/grantd/internal/wire"
)

// mayEndWithColdStart reports whether the last applied entry can be a cold start's, the only change of membership that
// begins a term. Its founder applies it before any other disk has it, so a later cold start may replace it.
func (d *recoveryDriver) mayEndWithColdStart() bool {
	return d.node.summary.Index == d.node.summary.Membership.GetIndex() &&
		d.disk.GetEntryID(d.node.summary.Index-1).GetTerm() != d.node.summary.Term
}

// getLogSummary returns nil unless the applied entries are known to be committed.
func (d *recoveryDriver) getLogSummary() *wire.LogSummary {
	if d.node.summary.Index == 0 || d.mayEndWithColdStart() {
		return nil
	}
	log := &wire.LogSummary{
		HistoryId: d.node.summary.GetHistoryID(),
		Applied:   &wire.EntryID{Index: d.node.summary.Index, Term: d.node.summary.Term, Hash: localdisk.TruncateHash(d.node.summary.Hash)},
	}
	if d.node.member != nil || d.diskWork.IsActing() && !d.diskWork.IsStalled() {
		return log
	}
	log.IsTailUncleared = d.node.config.MayFreeze && d.inheritedIndex <= d.node.summary.Index
	var laterTerm uint64
	for index, _ := d.disk.GetLogPosition(); index > d.node.summary.Index; index-- {
		if term, _ := d.disk.Term(index); term != laterTerm {
			log.TermEnds, laterTerm = append(log.TermEnds, d.disk.GetEntryID(index)), term
		}
	}
	return log
}
