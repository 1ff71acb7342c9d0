package backup

import (
	"fmt"
	"time"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/ops/objectstore"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/storage"
)

// maxBatchDuration bounds the cluster time in one batch of entries. Audit records are sealed
// between batches, which must happen before the grants that they ended leave the state.
const maxBatchDuration = 5 * time.Minute

// Archives names copies of the archived log.
type Archives struct {
	// Directories can be those of Follow, voters' data directories, or log archive directories. They can be in a bucket.
	Directories []string
	// End, if set, is the last entry to apply.
	End *logarchive.End
	// TrustedKeys are former peer keys, in base64, whose signatures are accepted too.
	TrustedKeys []string
}

// archiveSources are the locations of archived log entries and of audit segments.
type archiveSources struct {
	logs []logarchive.Source
	// auditParents can each be an audit archive, or have one.
	auditParents []objectstore.Location
}

func (a Archives) listSources() (sources archiveSources, err error) {
	for _, directory := range a.Directories {
		location, err := objectstore.ParseLocation(directory)
		if err != nil {
			return sources, err
		}
		if entries, err := location.ReadDir("."); err != nil {
			return sources, fmt.Errorf("archive: %w", err)
		} else if len(entries) == 0 {
			return sources, fmt.Errorf("the archive directory %s is empty; its name may be wrong, or its file system not mounted", directory)
		}
		sources.addLog(location)
		sources.auditParents = append(sources.auditParents, location)
	}
	return sources, nil
}

func (s *archiveSources) addLog(location objectstore.Location) {
	s.logs = append(s.logs, logarchive.Source{FS: location, Name: location.String()})
}

// LogReport describes the state after the archived entries were applied. Every later write is lost.
type LogReport struct {
	AppliedEntryCount uint64 `json:"applied_entry_count"`
	// ClusterID differs from the backup's if the entries include a restore.
	ClusterID string `json:"cluster_id"`
	StateDescription
	// UnverifiedIndexes are the entries with a write that the cluster may have refused, and that this state has executed.
	UnverifiedIndexes []uint64 `json:"unverified_indexes,omitempty"`
	// UnavailableAuditSegmentCount counts the omitted audit segments that are in an archive tier, or were deleted meanwhile.
	UnavailableAuditSegmentCount int `json:"unavailable_audit_segment_count,omitzero"`
	// HasNoHistory is true if ApplyLog has found an empty disk, which it leaves as it is. No other field is then set.
	HasNoHistory bool `json:"has_no_history,omitzero"`

	chain *logarchive.Chain
	// commitIndex is the last entry that is known to be committed if the state ends with an offline backup's log tail, or else 0.
	commitIndex uint64
}

func (l *loader) findChain(sources []logarchive.Source, clusterID string, end *logarchive.End) (*logarchive.Chain, error) {
	summary := l.disk.GetMachine().GetSummary()
	return logarchive.FindChain(sources, logarchive.Query{
		ClusterID: clusterID, Start: l.disk.GetAppliedPosition(), Floor: summary.Floor, FloorLowering: summary.Access.Tokens.GetFloorLowering(),
		IsTrusted: l.policy.isTrusted, End: end,
	})
}

// applyChain applies chain, which starts at the disk's applied position, if replacesLog. It describes the resulting state.
func (l *loader) applyChain(chain *logarchive.Chain, replacesLog bool) (report LogReport, err error) {
	report.ClusterID, report.chain = chain.ClusterID, chain
	if replacesLog {
		if err := l.applySegments(chain); err != nil {
			return report, err
		}
		report.AppliedEntryCount, report.UnverifiedIndexes = chain.End.Index-chain.Start.Index, listIndexes(l.unverified)
	}
	report.StateDescription, err = describeState(l.disk)
	return report, err
}

// replayBatch is consecutive archived entries, and what the segment of the last one says about the state after them.
type replayBatch struct {
	logarchive.Span
	clusterID string
	// outcomeHash is 0 if the segment has none.
	outcomeHash uint64
}

// applySegments defers the batches from an ambiguous constraint on, until an outcome hash can show what the cluster did with it.
func (l *loader) applySegments(chain *logarchive.Chain) error {
	var batches []replayBatch
	var ambiguous []idempotency.AmbiguousConstraint
	finder := newConstraintFinder(l.disk.GetMachine().GetSummary())
	batch, batchSize, deferredSize, startFloor := logarchive.Span{Previous: chain.Start}, 0, 0, finder.floor
	for segment, err := range chain.ReadSegments() {
		if err != nil {
			return err
		}
		if ambiguous, err = finder.appendConstraints(ambiguous, segment.Entries); err != nil {
			return err
		}
		batch.Entries, batch.Last, batchSize = append(batch.Entries, segment.Entries...), segment.Last, batchSize+segment.GetSize()
		floor, outcomeHash := model.Time(segment.Header.FloorUnixNanos), segment.GetOutcomeHash()
		mustApply := batch.Last == chain.End || len(ambiguous) > 0 && outcomeHash != 0
		if batchSize < logarchive.SegmentSize && floor.Sub(startFloor) < maxBatchDuration && !mustApply {
			continue
		}
		batches, deferredSize = append(batches, replayBatch{batch, segment.Header.ClusterId, outcomeHash}), deferredSize+batchSize
		batch, batchSize, startFloor = logarchive.Span{Previous: batch.Last}, 0, floor
		if len(ambiguous) > 0 && !mustApply && deferredSize < maxDeferredSize {
			continue
		}
		if err := l.applyBatches(batches, ambiguous); err != nil {
			return fmt.Errorf("apply the archived entries %d to %d: %w", batches[0].Previous.Index+1, segment.Last.Index, err)
		}
		// The header's floor is the signer's, which can be ahead of the segment.
		batches, ambiguous, deferredSize, startFloor = nil, nil, 0, l.disk.GetMachine().GetSummary().Floor
	}
	return nil
}

// applyBatches takes the ambiguous constraints in batches. It compares the state after each batch with its outcome hash, if it has one.
func (l *loader) applyBatches(batches []replayBatch, ambiguous []idempotency.AmbiguousConstraint) (err error) {
	var enforced []idempotency.AmbiguousConstraint
	if batches[len(batches)-1].outcomeHash == 0 {
		l.unverified = append(l.unverified, ambiguous...)
	} else if len(ambiguous) > 0 {
		if enforced, err = selectEnforcedConstraints(l.disk, batches, ambiguous); err != nil {
			return err
		}
	}
	for _, batch := range batches {
		if err := l.disk.ReplayEntries(batch.Entries, enforced...); err != nil {
			return err
		}
		if actual := l.disk.GetMachine().GetSummary().GetOutcomeHash(); batch.outcomeHash != 0 {
			if actual != batch.outcomeHash {
				return newOutcomeHashError(actual, batch.outcomeHash, l.unverified)
			}
			// The hash is a chain, so it verifies all earlier entries.
			l.unverified = nil
		}
		if err := l.output.archiveSpan(batch.Span, batch.clusterID, l.disk); err != nil {
			return err
		}
	}
	return nil
}

// ApplyLog extends the disk of a stopped voter with the archived entries that it lacks, so that an accepted data loss
// loses only the entries after the archive's end. A disk that it changes counts as old, so the loss still has to be accepted.
func ApplyLog(configPath string, archives Archives) (report LogReport, err error) {
	settings, err := config.Load(configPath)
	if err != nil {
		return report, err
	}
	if node, _ := settings.FindNode(settings.Node); !node.Voter {
		return report, fmt.Errorf("node %q is a check replica, expected a voter", settings.Node)
	}
	sources, err := archives.listSources()
	if err != nil {
		return report, err
	}
	l := &loader{}
	if l.policy.isTrusted, err = loadTrustedKeys(configPath, archives.TrustedKeys); err != nil {
		return report, err
	}
	// The Helm chart runs this command on every voter, including those whose disks are lost.
	if report.HasNoHistory, err = isVolumeEmpty(settings.DataDirectory); err != nil || report.HasNoHistory {
		return report, err
	}
	if l.output, err = newNodeArchives(settings); err != nil {
		return report, err
	}
	defer l.output.closeLog()
	err = useDisk(settings.DataDirectory, l.output.getDiskOptions(settings.ClusterID), true, func(disk *storage.Disk) error {
		if l.disk = disk; disk.GetMetadata().Commit == 0 {
			report.HasNoHistory = true
			return nil
		}
		// Only entries that are not known to be committed may be replaced.
		if _, err := disk.ApplyCommitted(); err != nil {
			return err
		}
		chain, err := l.findChain(sources.logs, settings.ClusterID, archives.End)
		if err != nil {
			return err
		}
		if chain.HasRestore() {
			return fmt.Errorf("the archive shows that cluster %q was restored as %q after this disk's last write; restore a backup instead",
				settings.ClusterID, chain.ClusterID)
		}
		report, err = l.applyChain(chain, !disk.ContainsPosition(chain.End))
		return err
	})
	return report, err
}
