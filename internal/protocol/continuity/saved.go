package continuity

import (
	"encoding/binary"
	"slices"
)

const (
	// MaxStateSize bounds the result of EncodeState, in bytes. The links of check replicas that do not fit are omitted.
	MaxStateSize = 1792
	// stateFormat identifies the layouts of stateHeader and record. Change it with either.
	stateFormat = 1
	// diskProofSize is the size of an optional suffix, which LoadState ignores in every release.
	diskProofSize = 1
	// SyncLeasesSize is the size of another, which precedes it.
	SyncLeasesSize = 50
)

// SavedState is what the previous process left in the witness page.
type SavedState struct {
	// Data is its last result of EncodeState, or nil.
	Data []byte
	// Age is the progress of the clocks since that call.
	Age Sample
}

type stateHeader struct {
	Format uint8
	Total  instant
}

// EncodeState returns the links for the next process. It must directly follow NewTable or Tick.
func (t *Table) EncodeState() []byte {
	// Append fails only for a type of variable size.
	data, _ := binary.Append(nil, binary.BigEndian, stateHeader{Format: stateFormat, Total: t.timer.total.addHostStep(t.timer.pendingStep)})
	records := make([]record, min(len(t.peerNames), (MaxStateSize-len(data)-SyncLeasesSize-diskProofSize)/binary.Size(record{})))
	for index := range records {
		records[index] = t.links[t.peerNames[index]].record
	}
	data, _ = binary.Append(data, binary.BigEndian, records)
	return data
}

// AppendDiskProof returns a result of EncodeState for which SavedState.HasDiskProof is isDiskProved.
func AppendDiskProof(data []byte, isDiskProved bool) []byte {
	if isDiskProved {
		return append(data, 1)
	}
	return data
}

// HasDiskProof reports whether the previous process knew that the disk of its mark was not restored.
func (s SavedState) HasDiskProof() bool {
	return len(s.getSuffix())%SyncLeasesSize == diskProofSize
}

// GetSyncLeases returns the SyncLeasesSize bytes that the previous process appended to the result of EncodeState, or nil.
func (s SavedState) GetSyncLeases() []byte {
	if suffix := s.getSuffix(); len(suffix) >= SyncLeasesSize {
		return suffix[:SyncLeasesSize]
	}
	return nil
}

func (s SavedState) getSuffix() []byte {
	recordsSize := len(s.Data) - binary.Size(stateHeader{})
	if recordsSize < 0 || s.Data[0] != stateFormat {
		return nil
	}
	return s.Data[len(s.Data)-recordsSize%binary.Size(record{}):]
}

// LoadState continues the previous process's links. It must directly follow the first SetNodes. It ignores an unknown format.
func (t *Table) LoadState(saved SavedState) {
	var header stateHeader
	headerSize, err := binary.Decode(saved.Data, binary.BigEndian, &header)
	if err != nil || header.Format != stateFormat {
		return
	}
	records := make([]record, (len(saved.Data)-headerSize)/binary.Size(record{}))
	if _, err := binary.Decode(saved.Data[headerSize:], binary.BigEndian, records); err != nil {
		return
	}
	// The time between the two processes counts as one pause.
	t.timer.total = header.Total
	t.timer.lastTick.Host -= saved.Age.Host
	t.timer.lastTick.Counter -= saved.Age.Counter
	t.timer.lastTick.WitnessRunTime -= saved.Age.WitnessRunTime
	for _, node := range t.peerNames {
		l := t.links[node]
		if index := slices.IndexFunc(records, func(r record) bool { return r.NodeHash == l.NodeHash }); index >= 0 {
			l.record = records[index]
		}
	}
}

// InheritTrust replaces LoadState if the previous process ran an earlier release, which trusted every peer.
// Otherwise the last nodes of a rolling upgrade would trust no majority.
func (t *Table) InheritTrust() {
	for _, l := range t.voterLinks {
		l.State, l.IsUpgrading = Trusted, true
	}
}
