package protocol

import "polaris.example/grantd/internal/wire"

// getEntryID returns nil unless the log has an entry at index.
func (d markedDisk) getEntryID(index uint64) *wire.EntryID {
	// getEntryHash returns 0 after the same error.
	term, _ := d.Term(index)
	if hash := d.getEntryHash(index, term); hash != 0 {
		return &wire.EntryID{Index: index, Term: term, Hash: hash}
	}
	return nil
}

// mayEndWithColdStart reports whether the last applied entry can be a cold start's, the only change of membership that
// begins a term. Its founder applies it before any other disk has it, so a later cold start may replace it.
func (n *Node) mayEndWithColdStart() bool {
	return n.summary.Index == n.summary.Membership.GetIndex() && n.disk.getEntryID(n.summary.Index-1).GetTerm() != n.summary.Term
}

// getLogSummary returns nil unless the applied entries are known to be committed.
func (n *Node) getLogSummary() *wire.LogSummary {
	if n.summary.Index == 0 || n.mayEndWithColdStart() {
		return nil
	}
	log := &wire.LogSummary{
		HistoryId: n.summary.GetHistoryID(),
		Applied:   &wire.EntryID{Index: n.summary.Index, Term: n.summary.Term, Hash: truncateHash(n.summary.Hash)},
	}
	if n.member != nil || n.diskWork.acting && !n.isDiskStalled() {
		return log
	}
	log.IsTailUncleared = n.config.MayFreeze && n.inheritedIndex <= n.summary.Index
	var laterTerm uint64
	for index, _ := n.disk.getLogPosition(); index > n.summary.Index; index-- {
		if term, _ := n.disk.Term(index); term != laterTerm {
			log.TermEnds, laterTerm = append(log.TermEnds, n.disk.getEntryID(index)), term
		}
	}
	return log
}
