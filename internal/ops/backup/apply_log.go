package backup

import (
	"fmt"
	"time"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/ops/objectstore"
	"polaris.example/grantd/internal/replica/logarchive"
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

	chain *logarchive.Chain
	// commitIndex is the last entry that is known to be committed if the state ends with an offline backup's log tail, or else 0.
	commitIndex uint64
}

func (l *loader) findChain(sources []logarchive.Source, clusterID string, end *logarchive.End) (*logarchive.Chain, error) {
	return logarchive.FindChain(sources, logarchive.Query{
		ClusterID: clusterID, Start: l.disk.GetAppliedPosition(), Floor: l.disk.GetMachine().GetSummary().Floor,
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
		report.AppliedEntryCount = chain.End.Index - chain.Start.Index
	}
	report.StateDescription, err = describeState(l.disk)
	return report, err
}

func (l *loader) applySegments(chain *logarchive.Chain) error {
	batch, batchSize := logarchive.Span{Previous: chain.Start}, 0
	for segment, err := range chain.ReadSegments() {
		if err != nil {
			return err
		}
		batch.Entries, batch.Last, batchSize = append(batch.Entries, segment.Entries...), segment.Last, batchSize+segment.GetSize()
		duration := model.Time(segment.Header.FloorUnixNanos).Sub(l.disk.GetMachine().GetSummary().Floor)
		if batchSize < logarchive.SegmentSize && duration < maxBatchDuration && batch.Last != chain.End {
			continue
		}
		if err := l.applyBatch(batch, segment); err != nil {
			return fmt.Errorf("apply the archived entries %d to %d: %w", batch.Previous.Index+1, batch.Last.Index, err)
		}
		batch, batchSize = logarchive.Span{Previous: batch.Last}, 0
	}
	return nil
}

// applyBatch applies entries that end with lastSegment. It compares the result with that segment's outcome hash, if it has one.
func (l *loader) applyBatch(batch logarchive.Span, lastSegment *logarchive.Segment) error {
	if err := l.disk.ReplayEntries(batch.Entries); err != nil {
		return err
	}
	actual, expected := l.disk.GetMachine().GetSummary().GetOutcomeHash(), lastSegment.GetOutcomeHash()
	if expected != 0 && actual != expected {
		return fmt.Errorf("the outcome hash is %016x, but the cluster had %016x, so the state before them was damaged; use another backup",
			actual, expected)
	}
	return l.output.archiveSpan(batch, lastSegment.Header.ClusterId, l.disk)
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
	if l.output, err = newNodeArchives(settings); err != nil {
		return report, err
	}
	defer l.output.closeLog()
	err = useDisk(settings.DataDirectory, l.output.getDiskOptions(settings.ClusterID), true, func(disk *storage.Disk) error {
		if l.disk = disk; disk.GetMetadata().Commit == 0 {
			return fmt.Errorf("data directory %s has no history; use this command on a surviving disk, or restore a backup", settings.DataDirectory)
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
