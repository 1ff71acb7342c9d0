package auditlog

import (
	"bytes"
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
)

// Trimmer deletes the records that are past their retention. It is not replicated: after a restart it repeats some deletes.
type Trimmer struct{ complete, security deletion }

// DeleteRecords adds range deletes to batch. It keeps the records that r.Archive has not sealed, up to maxUnsealedBytes.
func (t *Trimmer) DeleteRecords(r *Reader, batch kv.Batch, isSweep bool) {
	t.complete.deleteRecords(r, batch, &r.Chain.complete, r.Archive.GetSealedSequence(r.HistoryID), isSweep)
	t.security.deleteRecords(r, batch, &r.Chain.security, AllSealed, isSweep)
}

// deletion is the end of a window's last range delete, and its minOffset at that time.
type deletion struct{ sequence, offset uint64 }

// deleteRecords waits for a sweep unless an eighth of the window's size can be
// deleted: a bulk load can write the whole retention between two sweeps. It keeps the records after sealed.
func (d *deletion) deleteRecords(r *Reader, batch kv.Batch, w *window, sealed uint64, isSweep bool) {
	if !isSweep && w.minOffset <= d.offset+w.maxBytes/8 {
		return
	}
	d.offset = w.minOffset
	end := r.findFirstRecord(w, 0).sequence
	if end > sealed+1 {
		extended := window{prefix: w.prefix, totalBytes: w.totalBytes, minOffset: w.minOffset - min(w.minOffset, maxUnsealedBytes)}
		end = max(sealed+1, r.findFirstRecord(&extended, 0).sequence)
	}
	if end <= max(d.sequence, 1) {
		return
	}
	batch.DeleteRange(newSequencePrefix(w.prefix, d.sequence), newSequencePrefix(w.prefix, end))
	if w.prefix == keyspace.PrefixAudit {
		deleteObservations(batch, d.sequence, end)
	}
	d.sequence = end
}

// deleteObservations follows the deletion of the records from start up to end.
func deleteObservations(batch kv.Batch, start, end uint64) {
	if end > maxObservationDistance {
		batch.DeleteRange(newObservationKey(start-min(start, maxObservationDistance), 0), newObservationKey(end-maxObservationDistance, 0))
	}
}

// ScanSecurityRecords calls visit for each stored security record, oldest first. floor reflects any earlier LowerFloor.
func (r *Reader) ScanSecurityRecords(visit func(record *pb.AuditRecord, floor model.Time)) {
	prefix := r.Chain.security.prefix
	r.scanRange([]byte{prefix}, []byte{prefix + 1}, func(key, value []byte) bool {
		stored, isDecoded := r.decodeRecord(key, value)
		visit(stored.Record, parseRecordKey(key).floor)
		return isDecoded
	})
}

// LowerFloor keeps the floors in the keys ascending when the time floor falls to floor. It modifies
// r.Chain but no record, and calls visit for each stored record after floor.
func (r *Reader) LowerFloor(writer Writer, floor model.Time, visit func(*pb.AuditRecord)) {
	for _, w := range []*window{&r.Chain.complete, &r.Chain.security} {
		w.minFloor = 0
		r.scanRange([]byte{w.prefix}, []byte{w.prefix + 1}, func(key, value []byte) bool {
			position := parseRecordKey(key)
			if position.floor <= floor {
				return true
			}
			r.Chain.minLoweredFloor = min(cmp.Or(r.Chain.minLoweredFloor, floor), floor)
			r.Chain.maxLoweredFloor = max(r.Chain.maxLoweredFloor, position.floor)
			position.floor = floor
			writer.DeleteKey(key)
			writer.PutValue(position.toKey(w.prefix), bytes.Clone(value))
			stored, isDecoded := r.decodeRecord(key, value)
			visit(stored.Record)
			return isDecoded
		})
	}
}
