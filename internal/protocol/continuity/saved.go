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
	// hostStepsHash is the NodeHash of the record from encodeHostSteps.
	hostStepsHash = 0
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
	records := make([]record, 0, 1+len(t.peerNames))
	if t.timer.pendingStep > 0 || t.timer.stepBack > 0 {
		records = append(records, t.timer.encodeHostSteps())
	}
	for _, node := range t.peerNames {
		records = append(records, t.links[node].record)
	}
	maxRecordCount := (MaxStateSize - len(data) - SyncLeasesSize - diskProofSize) / binary.Size(record{})
	data, _ = binary.Append(data, binary.BigEndian, records[:min(len(records), maxRecordCount)])
	return data
}

// encodeHostSteps stores the undecided steps of the host clock in a record that belongs to no link, which version 0.4.0 skips.
func (t *timer) encodeHostSteps() record {
	steps := record{NodeHash: hostStepsHash}
	steps.IncrementedAt[0].Host, steps.IncrementedAt[1].Host = t.pendingStep, t.stepBack
	return steps
}

// loadHostSteps takes the pending step out of the total again. The host clock may have returned between the two processes.
func (t *timer) loadHostSteps(steps record, age Sample) {
	t.pendingStep, t.stepBack = steps.IncrementedAt[0].Host, steps.IncrementedAt[1].Host
	t.total = t.total.addHostStep(-t.pendingStep)
	if t.pendingStep > 0 {
		undoneStep := min(getStep(age.Host, age.Counter), t.pendingStep+maxHostStep)
		t.pendingStep = max(0, t.pendingStep-undoneStep)
		t.lastTick.Host -= undoneStep
	}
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
	if len(records) > 0 && records[0].NodeHash == hostStepsHash {
		t.timer.loadHostSteps(records[0], saved.Age)
		t.hasInheritedHostStep = true
	}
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
