package tables

import (
	"encoding/binary"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// SavedMessageSlotCount bounds the copies of break-glass requests, which no delivery deletes in a cluster without a webhook.
const SavedMessageSlotCount = 256

// savedMessageCountKey has, in the field index, the number of requests that were ever saved.
var savedMessageCountKey = []byte{keyspace.PrefixMetadata, 'w'}

// newSavedMessageKey returns the slot of the saved request with the given number, in a ring buffer.
func newSavedMessageKey(number uint64) []byte {
	return binary.BigEndian.AppendUint16(slices.Clone(savedMessageCountKey), uint16(number%SavedMessageSlotCount))
}

func (t RequestTable) countSavedMessages() uint64 {
	var counter wire.LogPosition
	t.view.getValue(savedMessageCountKey, &counter)
	return counter.Index
}

// ListSavedMessages returns the break-glass requests without a recorded delivery, as they were granted.
func (t RequestTable) ListSavedMessages() (requests []*pb.AccessRequest) {
	t.view.scanPrefix(savedMessageCountKey, func(key, value []byte) bool {
		if request := (&pb.AccessRequest{}); len(key) > len(savedMessageCountKey) && t.view.decodeValue(key, value, request) {
			requests = append(requests, request)
		}
		return true
	})
	return requests
}

// SaveMessage keeps a copy of q until DeleteSavedMessage, or until SavedMessageSlotCount later ones.
func (w RequestWriter) SaveMessage(q entity.Request) {
	number := w.countSavedMessages()
	w.transaction.putValue(newSavedMessageKey(number), q.AccessRequest)
	w.transaction.putValue(savedMessageCountKey, &wire.LogPosition{Index: number + 1})
}

// DeleteSavedMessage deletes and returns the copy of the request with requestID, or returns nil.
func (w RequestWriter) DeleteSavedMessage(requestID string) *pb.AccessRequest {
	count := w.countSavedMessages()
	for age := range min(count, SavedMessageSlotCount) {
		key, request := newSavedMessageKey(count-1-age), &pb.AccessRequest{}
		if w.view.getValue(key, request) && request.RequestId == requestID {
			w.transaction.deleteKey(key)
			return request
		}
	}
	return nil
}
