package tables

import (
	"bytes"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// lowerPurgeTimes treats each revocation after presentTime as one at presentTime. The purge would otherwise wait for the wrong time.
func (w RestoreWriter) lowerPurgeTimes(presentTime model.Time) {
	t := w.transaction
	progress, dueTime := &t.Summary.purge, presentTime.Add(PurgeDelay)
	dueBucket := keyspace.GetLastEndedBucket(dueTime)
	progress.pausedUntil = min(progress.pausedUntil, presentTime.Add(PurgePause))
	var deferrals []*wire.StoredPurgeDeferral
	for _, deferral := range progress.deferrals {
		deferrals = append(deferrals, &wire.StoredPurgeDeferral{
			Bucket: min(deferral.Bucket, uint64(dueBucket)), EndUnixNanos: min(deferral.EndUnixNanos, int64(dueTime)),
		})
	}
	progress.deferrals = deferrals
	lower := newBucketPrefix(keyspace.PrefixPurge, dueBucket+1)
	t.scanRange(lower, []byte{keyspace.PrefixPurge + 1}, func(key, value []byte) bool {
		movedKey := append(newBucketPrefix(keyspace.PrefixPurge, dueBucket), key[len(lower):]...)
		t.deleteKey(key)
		t.addChange(movedKey, t.copyBytes(value))
		if bytes.Compare(movedKey, progress.nextKey) < 0 {
			progress.nextKey = movedKey
		}
		return true
	})
}
