package tables

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/wire"
)

// GetAuditHead returns the end and the retention of the audit log.
func (s *Summary) GetAuditHead() auditlog.Head { return s.audit.GetHead(s.historyID) }

// GetLastAuditSequence returns the sequence of the newest audit record.
func (s *Summary) GetLastAuditSequence() uint64 { return s.audit.GetLastSequence() }

// NewAuditReader returns a reader of the audit log. The caller passes its GetError to SetError.
func (v *View) NewAuditReader(archive auditlog.Archive) *auditlog.Reader {
	return &auditlog.Reader{Store: v.reader, Chain: &v.Summary.audit, Floor: v.Summary.Floor, HistoryID: v.Summary.historyID, Archive: archive}
}

// PutAuditRecords appends one entry's records to the audit log.
func (t *Transaction) PutAuditRecords(records []*pb.AuditRecord, evidence []*wire.Evidence) {
	t.Summary.audit.AppendRecords(auditWriter{t}, records, evidence, t.Summary.Floor)
}

// GetAuditChain returns the audit log's retention and quotas, which the caller may change.
func (t *Transaction) GetAuditChain() *auditlog.Chain { return &t.Summary.audit }

// auditWriter implements auditlog.Writer.
type auditWriter struct{ *Transaction }

func (w auditWriter) EncodeValue(value auditlog.Message) []byte { return w.encodeValue(value) }

func (w auditWriter) PutValue(key, value []byte) { w.addChange(key, value) }

func (w auditWriter) DeleteKey(key []byte) { w.deleteKey(key) }
