package lease

// DiscardReplies makes the replies that grantor has sent so far count for no round and no lease.
func (h *Holder) DiscardReplies(grantor uint64) {
	delete(h.pending, grantor)
	delete(h.confirmedRounds, grantor)
	delete(h.leaseRounds, grantor)
}
