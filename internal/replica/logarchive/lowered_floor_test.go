package logarchive

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/storage"
)

// newLoweredHistories returns a history with a floor in the future, and the one that follows the lowering of that floor at index 21.
func newLoweredHistories() (wrong, lowered history) {
	wrong, lowered = newHistory(0), newHistory(21)
	wrong.floorOffset, wrong.policy = 1000, &access.Policy{}
	lowered.signer, lowered.policy = newSigner("lowered", 1), &access.Policy{}
	lowered.policy.Tokens.RaiseTokenCutoff(21, 1020)
	return wrong, lowered
}

func (h history) newQuery(index uint64) Query {
	return Query{
		ClusterID: h.signer.ClusterID, Start: h.GetPosition(index), Floor: model.Time(index) + h.floorOffset,
		FloorLowering: h.policy.Tokens.GetFloorLowering(), IsTrusted: isTrusted,
	}
}

func TestHistoryAfterALoweredFloorOutranksTheEntriesOfTheWrongTime(t *testing.T) {
	wrong, lowered := newLoweredHistories()
	sources := newSources([][]byte{wrong.encodeFile(10, 20), lowered.encodeFile(21, 30)})
	header, err := FindNewestHeader(sources[0])
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "cluster of the newest segment", header.ClusterId, "lowered")

	chain, err := FindChain(sources, lowered.newQuery(25))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "end", readChainEnd(t, chain), lowered.GetPosition(30))
	for _, index := range []uint64{15, 20} {
		_, err = FindChain(sources, wrong.newQuery(index))
		requireErrorText(t, err, "has later entries that do not continue the state", `cluster "lowered"`)
	}
}

func TestLoweredFloorHidesNoLaterFile(t *testing.T) {
	wrong, lowered := newLoweredHistories()
	earlierVersion, beyondWrongFloor := lowered, wrong
	earlierVersion.policy, earlierVersion.signer, beyondWrongFloor.floorOffset = nil, newSigner("restored again", 1), 2000
	for _, later := range []history{earlierVersion, beyondWrongFloor} {
		sources := newSources([][]byte{lowered.encodeFile(21, 30), later.encodeFile(40, 50)})
		_, err := FindChain(sources, lowered.newQuery(25))
		requireErrorText(t, err, "has later entries that do not continue the state")
		header, err := FindNewestHeader(sources[0])
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "cluster of the newest segment", header.ClusterId, later.signer.ClusterID)
	}
}

func TestLaterRestoreOfAnEarlierBackupOutranksALoweredFloor(t *testing.T) {
	wrong, lowered := newLoweredHistories()
	restored := newHistory(0)
	restored.Entries[5].Data, restored.Last = []byte("\x01"), storage.Position{}
	for _, entry := range restored.Entries {
		restored.Last = restored.Last.ChainEntry(entry)
	}
	restored.signer, restored.policy, restored.floorOffset = newSigner("restored", 1), &access.Policy{}, 100
	sources := newSources([][]byte{wrong.encodeFile(1, 20), lowered.encodeFile(21, 30), restored.encodeFile(5, 6), restored.encodeFile(6, 15)})
	_, err := FindChain(sources, lowered.newQuery(25))
	requireErrorText(t, err, "has later entries that do not continue the state", `cluster "restored"`)
	header, err := FindNewestHeader(sources[0])
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "cluster of the newest segment", header.ClusterId, "restored")
	chain, err := FindChain(sources, restored.newQuery(10))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "end", readChainEnd(t, chain), restored.GetPosition(15))

	// A cluster that started before the lowering can be that of the wrong time.
	early := restored
	early.floorOffset = 0
	sources = newSources([][]byte{lowered.encodeFile(21, 30), early.encodeFile(5, 6), early.encodeFile(6, 8)})
	_, err = FindChain(sources, restored.newQuery(10))
	requireErrorText(t, err, "has later entries that do not continue the state", `cluster "lowered"`)
}

// The archive lacks the last entries of the wrong time, so no file has the lowered floor.
func TestLoweredFloorOutranksAFileWhoseFloorIsInTheFuture(t *testing.T) {
	wrong, lowered := newLoweredHistories()
	wrong.floorOffset = model.Time(time.Now().Add(24 * time.Hour).UnixNano())
	lowered.policy.Tokens.RaiseTokenCutoff(21, wrong.floorOffset+20)
	sources := newSources([][]byte{wrong.encodeFile(10, 18), lowered.encodeFile(21, 30)})
	chain, err := FindChain(sources, lowered.newQuery(25))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "end", readChainEnd(t, chain), lowered.GetPosition(30))
	_, err = FindChain(sources, wrong.newQuery(15))
	requireErrorText(t, err, "has later entries that do not continue the state", `cluster "lowered"`)
}
