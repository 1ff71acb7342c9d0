package tables

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/metering"
	"polaris.example/grantd/internal/wire"
)

// Transaction is the changes of one Apply. Its summary is private until the commit.
type Transaction struct {
	*View
	*workspace

	// Each feature has a writer. One that has the name of a table of View also has the methods of that table.
	Grants       GrantWriter
	Imports      ImportWriter
	Groups       GroupWriter
	ActionSets   ActionSetWriter
	DenyRules    DenyRuleWriter
	Conditions   ConditionWriter
	Entitlements EntitlementWriter
	Requests     RequestWriter
	Quotas       QuotaWriter
	Policy       PolicyWriter
	Spellings    SpellingWriter
	Directory    DirectoryWriter
	Cluster      ClusterWriter
	Outcomes     OutcomeWriter
	Restore      RestoreWriter

	database *Database
	// batch receives range deletes directly, so they precede every element of changes.
	batch kv.Batch
	// importCache is nil until getImportCache.
	importCache *importCache
	// deferredDenyRules has the arguments of DenyRuleWriter.deferValue, and deferredBytes is their encoded size.
	deferredDenyRules map[string]*pb.DenyRule
	deferredBytes     int

	// earlierChangeCount is the number of changes that precede the current entry.
	earlierChangeCount int
	// writerStepCount is the last result of index.GetWriterStepCount.
	writerStepCount int
	// Each is true once that part of summary is a copy that may be modified.
	ownsAccess, ownsEntitlements, ownsDenyRules bool
	// lacksClock is true if the current entry has no decision interval.
	lacksClock bool
}

// change sets or deletes one key.
type change struct {
	key, value []byte
	isDelete   bool
}

// changeRank orders most changes without a read of their keys, and is cheaper to move than a change.
type changeRank struct {
	// high and low are the first 16 bytes of the key, padded with zeros.
	high, low uint64
	// position is that in workspace.changes. It also orders the changes of one key.
	position int
}

// NewTransaction returns a transaction on a copy of the summary. It invalidates the previous one.
func (d *Database) NewTransaction(summary *Summary) *Transaction {
	d.workspace.reset()
	t := &Transaction{
		View:            newView(d.reads, d.index, new(*summary)),
		workspace:       d.workspace,
		database:        d,
		batch:           d.store.NewBatch(),
		writerStepCount: d.index.GetWriterStepCount(),
	}
	t.uncommitted, t.observeRead = d.workspace.values, t.cacheRead
	t.attachWriters()
	return t
}

func (t *Transaction) attachWriters() {
	t.Grants = GrantWriter{t.View.Grants, t}
	t.Imports = ImportWriter{t}
	t.Groups = GroupWriter{t.View.Groups, t}
	t.ActionSets = ActionSetWriter{t.View.ActionSets, t}
	t.DenyRules = DenyRuleWriter{t}
	t.Conditions = ConditionWriter{t}
	t.Entitlements = EntitlementWriter{t}
	t.Requests = RequestWriter{t.View.Requests, t}
	t.Quotas = QuotaWriter{t.View.Quotas, t}
	t.Policy = PolicyWriter{t}
	t.Spellings = SpellingWriter{t}
	t.Directory = DirectoryWriter{t}
	t.Cluster = ClusterWriter{t}
	t.Outcomes = OutcomeWriter{t}
	t.Restore = RestoreWriter{t}
}

// BeginEntry moves the summary to the next log entry.
func (t *Transaction) BeginEntry(index, term uint64, hash [32]byte) {
	t.Summary.Index = index
	t.Summary.Term = term
	t.Summary.Hash = hash
	t.lacksClock = false
	t.earlierChangeCount = len(t.changes)
}

// FinishEntry publishes the entry's changes of the check index to the feed.
func (t *Transaction) FinishEntry() { t.index.FinishEntry(t.Summary.GetCursor()) }

// IsFull reports whether the transaction holds so much memory that the next entry must start another.
func (t *Transaction) IsFull() bool { return t.bytes.GetCapacity()+t.deferredBytes > 2*maxReusedBytes }

// FinishBatch ends the transaction. It returns the batch to commit, or the first storage failure.
func (t *Transaction) FinishBatch() (kv.Batch, error) {
	t.putProgress()
	t.DenyRules.putDeferredValues()
	if t.err != nil {
		return nil, t.err
	}
	t.fillBatch()
	return t.batch, nil
}

// encodeValue returns bytes that are valid until the transaction ends.
func (t *Transaction) encodeValue(value Message) []byte {
	encoded := t.bytes.AllocateElements(value.SizeVT())
	_, err := value.MarshalToSizedBufferVT(encoded)
	t.SetError(err)
	return encoded
}

// putValue stores a value that later writes of the same transaction can get.
func (t *Transaction) putValue(key []byte, value Message) {
	added := t.addChange(key, t.encodeValue(value))
	t.uncommitted[unsafe.String(unsafe.SliceData(added.key), len(added.key))] = added.value
}

// putKey stores a key without a value. Such keys are only read by scans.
func (t *Transaction) putKey(key []byte) {
	if key[0] == keyspace.PrefixListing {
		t.Summary.buckets.addBucket(parseBucket(key))
	}
	t.addChange(key, nil)
}

// deleteKey is not visible to getValue before the commit.
func (t *Transaction) deleteKey(key []byte) { t.addChange(key, nil).isDelete = true }

// deleteValue is a deleteKey that later writes of the same transaction see.
func (t *Transaction) deleteValue(key []byte) {
	t.deleteKey(key)
	t.uncommitted[string(key)] = []byte(deletedValue)
}

// deleteStoredKey is deleteKey for a key that a scan has just visited with value.
func (t *Transaction) deleteStoredKey(key, value []byte) {
	t.passReadToBatch(key, value, true)
	t.deleteKey(key)
}

// cacheRead spares the transaction a second read of key. The store does not change before the commit.
func (t *Transaction) cacheRead(key, value []byte, found bool) {
	t.passReadToBatch(key, value, found)
	if !found {
		value = []byte(deletedValue)
	}
	t.uncommitted[string(key)] = value
}

func (t *Transaction) passReadToBatch(key, value []byte, found bool) {
	if batch, isReading := t.batch.(kv.ReadingBatch); isReading {
		batch.ObserveStoredValue(key, value, found)
	}
}

// addChange copies key, so that the caller can build it on the stack, and retains value.
func (t *Transaction) addChange(key, value []byte) *change {
	t.Meter.CountAccess(metering.StepsPerChange, value)
	t.changes = append(t.changes, change{key: t.copyBytes(key), value: value})
	return &t.changes[len(t.changes)-1]
}

// fillBatch adds the last change of each key, in key order. Pebble's memtable searches for a key
// from the position of the previous one, so a run of adjacent keys skips the search.
func (t *Transaction) fillBatch() {
	t.ranks = t.ranks[:0]
	for position := range t.changes {
		var prefix [16]byte
		copy(prefix[:], t.changes[position].key)
		t.ranks = append(t.ranks, changeRank{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), position})
	}
	slices.SortFunc(t.ranks, func(a, b changeRank) int {
		if a.high != b.high {
			return cmp.Compare(a.high, b.high)
		}
		if a.low != b.low {
			return cmp.Compare(a.low, b.low)
		}
		return cmp.Or(bytes.Compare(t.changes[a.position].key, t.changes[b.position].key), a.position-b.position)
	})
	for position, rank := range t.ranks {
		c := &t.changes[rank.position]
		if later := t.ranks[position+1:]; len(later) > 0 && later[0].low == rank.low && bytes.Equal(t.changes[later[0].position].key, c.key) {
			continue
		}
		t.database.reads.observeChange(c)
		if c.isDelete {
			t.batch.Delete(c.key)
		} else {
			t.batch.Set(c.key, c.value)
		}
	}
}

// AdvanceFloor returns the entry's decision interval, which starts at the new
// floor, or the reason why the entry has none.
func (t *Transaction) AdvanceFloor(data *wire.LogEntry) (model.Interval, *apierror.Error) {
	t.lacksClock = true
	if data.GetClock() == nil {
		reason := cmp.Or(data.GetClockFailure(), apierror.ClockEvidenceMissing)
		return model.Interval{}, apierror.New(reason, "the leader had no valid clock evidence; retry with the same operation_id")
	}
	interval, failure := evidence.ValidateRecord(data.GetClock(), t.Summary.Floor)
	if failure != nil {
		return model.Interval{}, failure
	}
	t.lacksClock = false
	t.Summary.purge.observeFloor(t.Summary.Floor, interval.Earliest)
	t.Summary.pauseReclamation(interval.Earliest)
	t.recordFloorJump(interval.Earliest)
	t.Summary.Floor = max(t.Summary.Floor, interval.Earliest)
	interval.Earliest = t.Summary.Floor
	t.Summary.dataLoss.observeInterval(interval)
	return interval, nil
}

// GetStepCount returns the transaction's steps so far, including those of its changes to the check index.
func (t *Transaction) GetStepCount() int {
	addedStepCount := t.index.GetWriterStepCount() - t.writerStepCount
	t.writerStepCount += addedStepCount
	if addedStepCount >= index.MinCountedSteps {
		t.Meter.CountSteps(addedStepCount)
	}
	return t.Meter.GetStepCount()
}
