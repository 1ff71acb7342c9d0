package sequencer

// IsAdmitted reports whether a proposal is queued, or in an entry that is not released.
func (s *Sequencer) IsAdmitted(originIncarnation, requestID uint64) bool {
	_, isAdmitted := s.admitted[proposalKey{originIncarnation, requestID}]
	return isAdmitted
}
