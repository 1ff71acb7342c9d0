package tables

import "encoding/binary"

// GetOutcomeHash returns the first 8 bytes of the audit chain's last hash, which covers the outcomes of all audited writes.
// It is equal on all intact replicas at one index, and 0 while the chain is empty.
func (s *Summary) GetOutcomeHash() uint64 {
	if hash := s.audit.GetLastHash(); len(hash) > 0 {
		return binary.BigEndian.Uint64(hash)
	}
	return 0
}
