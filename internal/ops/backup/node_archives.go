package backup

import (
	"errors"
	"os"
	"path/filepath"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/objectstore"
	"polaris.example/grantd/internal/replica/auditarchive"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/storage"
)

// nodeArchives writes a stopped voter's log archive and audit archive, as its replica would have.
// A nil value only verifies in importAuditSegments, and does nothing in archiveSpan.
type nodeArchives struct {
	signer       logarchive.Signer
	audit        *auditarchive.Archive
	logDirectory string
	// log is nil until the first entry.
	log *logarchive.Writer
	// newDirectories are those of the two directories that did not exist at first.
	newDirectories []string
}

func newNodeArchives(settings *config.Config) (*nodeArchives, error) {
	signer, err := loadSigner(settings)
	auditDirectory := filepath.Join(settings.DataDirectory, auditarchive.DirectoryName)
	a := &nodeArchives{
		signer: signer, logDirectory: settings.GetLogArchiveDirectory(),
		audit: auditarchive.New(auditarchive.Options{Directory: auditDirectory, Node: settings.Node}),
	}
	for _, directory := range []string{auditDirectory, a.logDirectory} {
		if _, err := os.Lstat(directory); errors.Is(err, os.ErrNotExist) {
			a.newDirectories = append(a.newDirectories, directory)
		}
	}
	return a, err
}

func (a *nodeArchives) getDiskOptions(clusterID string) storage.Options {
	return storage.Options{Identity: storage.Identity{ClusterID: clusterID, Node: a.signer.Node}, State: state.Options{AuditArchive: a.audit}}
}

// importAuditSegments takes the segments up to the disk's state. Applying the log produces the later records again.
// It returns the number of segments that it has omitted because a retention has made them unavailable.
func (a *nodeArchives) importAuditSegments(parents []objectstore.Location, disk *storage.Disk) (unavailableCount int, err error) {
	var sources []*auditarchive.Copy
	for _, parent := range parents {
		if source, err := openAuditCopy(parent); err != nil {
			return 0, err
		} else if source != nil {
			sources = append(sources, source)
		}
	}
	lastSequence := disk.GetMachine().GetSummary().GetAuditHead().LastSequence
	if a == nil || len(sources) == 0 {
		err = auditarchive.VerifyImport(sources, lastSequence)
	} else {
		err = a.audit.ImportSegments(sources, lastSequence)
	}
	for _, source := range sources {
		unavailableCount += source.GetUnavailableCount()
	}
	return unavailableCount, err
}

// archiveSpan archives the entries that disk has just applied, and the audit records that are due.
func (a *nodeArchives) archiveSpan(span logarchive.Span, clusterID string, disk *storage.Disk) error {
	if a == nil {
		return nil
	}
	reader, err := disk.GetMachine().NewReader()
	if err != nil {
		return err
	}
	return errors.Join(a.audit.SealDueRecords(reader), reader.Close(), a.appendToLog(span, clusterID, disk))
}

// appendToLog signs span as a part of the history of clusterID.
func (a *nodeArchives) appendToLog(span logarchive.Span, clusterID string, disk *storage.Disk) (err error) {
	if a.log == nil {
		if a.log, err = logarchive.OpenWriter(a.logDirectory); err != nil {
			return err
		}
	}
	signer := a.signer
	signer.ClusterID = clusterID
	return a.log.AppendSegment(span, signer.EncodeSegment(span, disk.GetMachine().GetSummary()))
}

// closeLog ends the log archive's present file.
func (a *nodeArchives) closeLog() {
	if a.log != nil {
		_ = a.log.Close() // Every segment is already synced.
	}
}

// removeNewFiles undoes a refused restore.
func (a *nodeArchives) removeNewFiles() (err error) {
	if a.log != nil {
		err = a.log.RemoveCreatedFiles()
	}
	for _, directory := range a.newDirectories {
		err = errors.Join(err, os.RemoveAll(directory))
	}
	return err
}
