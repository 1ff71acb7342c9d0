package storage

import (
	"bytes"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// readBatchSize bounds the log that a replay or a transfer reads at once.
const readBatchSize = 1 << 20

// Apply applies committed entries, which must have been saved and synced, to the
// state machine. Only one goroutine may call it; Save may run concurrently.
func (d *Disk) Apply(entries []*raftpb.Entry) (state.Applied, error) {
	if err := d.getFailure(); err != nil {
		return state.Applied{}, err
	}
	decoded := make([]state.Entry, len(entries))
	for i, entry := range entries {
		saved, err := d.getPosition(entry.GetIndex())
		if err != nil || saved.term != entry.GetTerm() {
			return state.Applied{}, fmt.Errorf("apply entry %d of term %d: it is not in the log", entry.GetIndex(), entry.GetTerm())
		}
		// A decoding error is not corruption: the entry is intact and the same on
		// every replica, so abandoning the disk would abandon all of them.
		data, err := DecodeEntryData(entry)
		if err != nil {
			return state.Applied{}, fmt.Errorf("decode entry %d: %w", entry.GetIndex(), err)
		}
		if err := d.raiseFormatVersion(data.GetClusterFormat()); err != nil {
			return state.Applied{}, fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
		}
		decoded[i] = state.Entry{Index: saved.index, Term: saved.term, Hash: saved.hash, Data: data}
	}
	previousNodes := d.GetMachine().GetSummary().Nodes
	applied, err := d.GetMachine().Apply(decoded)
	if err == nil && previousNodes != nil && !slices.Equal(previousNodes, d.GetMachine().GetSummary().Nodes) {
		// The commit index is not synced yet, and a cold start needs the new addresses and keys before it commits anything.
		err = d.state.Load().store.Flush()
	}
	return applied, d.recordFailure(err)
}

// raiseFormatVersion makes earlier releases refuse the disk, before its state can have a newer format.
func (d *Disk) raiseFormatVersion(version uint32) error {
	if version <= uint32(d.GetMachine().GetClusterFormat()) {
		return nil
	}
	if err := checkFormatVersion("cluster", version); err != nil {
		return err
	}
	manifest, err := d.loadManifest()
	if err != nil {
		return d.recordFailure(err)
	}
	manifest.FormatVersion = version
	batch := d.log.NewBatch()
	d.putManifest(batch, manifest)
	return d.recordFailure(batch.Commit(true))
}

// formatChangePrefix precedes an entry that raises the cluster format. It is an invalid
// protobuf tag, so version 0.1.0 halts there instead of ignoring an unknown field.
const formatChangePrefix = "\x00"

// EncodeEntryData returns the data of a normal Raft entry.
func EncodeEntryData(data *wire.LogEntry) []byte {
	if data.ClusterFormat != 0 {
		return append([]byte(formatChangePrefix), encodeMessage(data)...)
	}
	return encodeMessage(data)
}

// DecodeEntryData returns nil for an entry without a payload.
func DecodeEntryData(entry *raftpb.Entry) (*wire.LogEntry, error) {
	payload := entry.Data
	switch entry.GetType() {
	case raftpb.EntryNormal:
	case raftpb.EntryConfChangeV2:
		var change raftpb.ConfChangeV2
		if err := proto.Unmarshal(payload, &change); err != nil {
			return nil, err
		}
		payload = change.Context
	default:
		return nil, fmt.Errorf("unsupported entry type %v", entry.GetType())
	}
	if len(payload) == 0 {
		return nil, nil
	}
	data := &wire.LogEntry{}
	return data, data.UnmarshalVT(bytes.TrimPrefix(payload, []byte(formatChangePrefix)))
}

// ApplyCommitted applies the log up to Metadata.Commit, under the rules of Apply.
func (d *Disk) ApplyCommitted() (*tables.Summary, error) {
	commitIndex := d.GetMetadata().Commit
	for appliedIndex := d.getAppliedIndex(); appliedIndex < commitIndex; appliedIndex = d.getAppliedIndex() {
		entries, err := d.Entries(appliedIndex+1, commitIndex+1, readBatchSize)
		if err != nil {
			return nil, err
		}
		if _, err := d.Apply(entries); err != nil {
			return nil, err
		}
	}
	return d.GetMachine().GetSummary(), nil
}
