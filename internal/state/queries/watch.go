package queries

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/tables"
)

const (
	// maxExpiryCount bounds the expiries in one result of ReadChanges.
	maxExpiryCount = 2000
	cursorLength   = 3*8 + model.KeyLength
)

// Cursor is a position in the audit log and one in the order of expiries. Both
// are replicated, so a cursor is valid on every replica.
type Cursor struct {
	historyID uint64
	// sequence is the last audit record that has been read.
	sequence uint64
	// The expiries whose keys are below that of expiryTime and expiryID have been read.
	expiryTime model.Time
	expiryID   model.ID
}

// ParseCursor is the inverse of String.
func ParseCursor(text string) (Cursor, *apierror.Error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) != cursorLength {
		return Cursor{}, apierror.NewInvalid("cursor", "%s is not the cursor of a watch response", model.Quote(text))
	}
	return Cursor{
		historyID: binary.BigEndian.Uint64(data), sequence: binary.BigEndian.Uint64(data[8:]),
		expiryTime: model.Time(binary.BigEndian.Uint64(data[16:])), expiryID: model.IDFromKey(data[24:]),
	}, nil
}

// String returns the cursor's form in the API.
func (c Cursor) String() string {
	var data []byte
	for _, value := range []uint64{c.historyID, c.sequence, uint64(c.expiryTime)} {
		data = binary.BigEndian.AppendUint64(data, value)
	}
	return base64.RawURLEncoding.EncodeToString(c.expiryID.AppendKey(data))
}

// GetExpiredBefore returns a time before which every expiry has been read.
func (c Cursor) GetExpiredBefore() model.Time { return c.expiryTime }

// HasReached reports whether nothing remains to be read between c and limit.
func (c Cursor) HasReached(limit Cursor) bool {
	return c.historyID == limit.historyID && c.sequence >= limit.sequence && bytes.Compare(c.toExpiryKey(), limit.toExpiryKey()) >= 0
}

func (c Cursor) toExpiryKey() []byte { return keyspace.NewExpiryKey(c.expiryTime, c.expiryID) }

// GetEndCursor returns the cursor after every change and expiry as of summary.
func GetEndCursor(summary *tables.Summary) Cursor {
	return Cursor{historyID: summary.GetHistoryID(), sequence: summary.GetLastAuditSequence(), expiryTime: summary.Floor + 1}
}

// ReadChanges returns a bounded number of the events from cursor toward limit,
// and the cursor after them. Neither may be beyond the Reader's end cursor.
// Changes precede expiries, so no grant expires before it is created. The result
// is shared between watchers: the caller authorizes each for access.WatchChanges.
func (r *Reader) ReadChanges(cursor, limit Cursor) ([]*pb.WatchEvent, Cursor, error) {
	if refusal := cmp.Or(r.checkCursor(cursor), r.checkCursor(limit)); refusal != nil {
		return nil, cursor, r.finishQuery(0, refusal)
	}
	log := r.OpenAuditLog()
	records, refusal := log.ReadConsecutiveRecords(cursor.sequence+1, limit.sequence)
	r.view.SetError(log.GetError())
	if refusal != nil {
		return nil, cursor, r.finishQuery(0, refusal)
	}
	var events []*pb.WatchEvent
	// A failed yield or a failed read can leave records empty. finishQuery then returns that error.
	var lastIndex uint64
	for _, stored := range records {
		record := stored.Record
		for _, call := range record.Calls {
			for _, event := range call.Events {
				if event.GetChange().GetKind() != pb.Change_KIND_UNSPECIFIED {
					events = append(events, &pb.WatchEvent{Index: record.Index, Change: event.Change})
					for _, change := range event.AdditionalChanges {
						events = append(events, &pb.WatchEvent{Index: record.Index, Change: change})
					}
					events = appendWidenedRules(events, record.Index, event.Change)
				}
			}
		}
		cursor.sequence, lastIndex = record.Sequence, record.Index
	}
	if cursor.sequence < limit.sequence {
		return events, cursor, r.finishQuery(lastIndex, nil)
	}
	if !cursor.HasReached(limit) {
		events, cursor = r.appendExpiries(events, cursor, limit)
	}
	return events, cursor, r.finishQuery(r.summary.Index, nil)
}

// appendWidenedRules adds a DENY_RULE_PUT for each deny rule that change gives actions through an action set.
// A watcher of version 0.4.0 reads only the removed actions of such a change, but checks again after a kind that it does not know.
func appendWidenedRules(events []*pb.WatchEvent, index uint64, change *pb.Change) []*pb.WatchEvent {
	if change.GetKind() != pb.Change_ACTION_SET_CHANGED {
		return events
	}
	for _, rule := range change.DenyRules {
		put := &pb.Change{Kind: pb.Change_DENY_RULE_PUT, DenyRules: []string{rule}, Actions: change.Actions, Cascades: true}
		events = append(events, &pb.WatchEvent{Index: index, Change: put})
	}
	return events
}

func (r *Reader) checkCursor(cursor Cursor) *apierror.Error {
	switch end := GetEndCursor(r.summary); {
	case r.summary.Floor == 0:
		// A cursor at this floor would expire with the first tick.
		return apierror.New(apierror.ClockEvidenceMissing, "the cluster has not committed a time yet")
	case cursor.historyID != end.historyID:
		return apierror.New(apierror.HistoryChanged,
			"the cursor is from another cluster or from before a recovery with data loss; check all open access again and watch without a cursor")
	case !end.HasReached(cursor):
		return apierror.NewInvalid("cursor", "%s is ahead of the cluster", model.Quote(cursor.String()))
	case cursor.expiryTime <= r.summary.Floor.Add(-model.RetryWindow):
		return apierror.New(apierror.CursorExpired,
			"the cursor is at %s, more than %s before the cluster's time %s; check all open access again and watch without a cursor",
			cursor.expiryTime, model.RetryWindow, r.summary.Floor)
	}
	return nil
}

// appendExpiries includes revoked grants, so the events do not depend on when they are read.
func (r *Reader) appendExpiries(events []*pb.WatchEvent, cursor, limit Cursor) ([]*pb.WatchEvent, Cursor) {
	lower, expiryCount, measuredCount, byteCount := cursor.toExpiryKey(), 0, 0, 0
	cursor.expiryTime, cursor.expiryID = limit.expiryTime, limit.expiryID
	r.view.Grants.ScanExpiries(lower, limit.toExpiryKey(), func(expiresAt model.Time, id model.ID) bool {
		expiryCount++
		for ; measuredCount < len(events); measuredCount++ {
			byteCount += events[measuredCount].SizeVT()
		}
		if expiryCount > maxExpiryCount || byteCount >= maxPageBytes {
			cursor.expiryTime, cursor.expiryID = expiresAt, id
			return false
		}
		if expired, exists := r.view.Grants.FindRecord(id); exists && expired.MemberOf != "" {
			change := expired.ToMembershipChange(pb.Change_MEMBERSHIP_EXPIRED)
			change.Cascades = true
			events = append(events, &pb.WatchEvent{Change: change})
		} else if exists {
			events = append(events, &pb.WatchEvent{Change: expired.FillChange(&pb.Change{}, pb.Change_GRANT_EXPIRED)})
		}
		return true
	})
	return events, cursor
}
