package backup

import (
	"errors"
	"fmt"
	"os"
	"time"

	"polaris.example/grantd/internal/ops/objectstore"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/pebblekv"
)

// Input names a backup and the archives that continue it.
type Input struct {
	// BackupPath is a backup file, or a directory of Follow, which stands for its newest backup and the archives after it.
	// If Archives.End has a time, it stands for the newest backup up to that time. It can be in a bucket.
	BackupPath string
	Archives
	// AllowUnsigned accepts a backup without a signature.
	AllowUnsigned bool
}

// Description is what a backup contains.
type Description struct {
	ClusterID      string `json:"cluster_id"`
	Node           string `json:"node"`
	ProgramVersion string `json:"program_version"`
	// SignerKey is empty for an unsigned backup.
	SignerKey []byte `json:"signer_key"`
	StateDescription
	KeyCount int `json:"key_count"`
}

// StateDescription describes the state after one log entry.
type StateDescription struct {
	Index     uint64    `json:"index"`
	LogHash   []byte    `json:"log_hash"`
	HistoryID uint64    `json:"history_id,string"`
	TimeFloor time.Time `json:"time_floor"`
	// GrantCount includes ended grants that are still retained.
	GrantCount int `json:"grant_count"`
	// StateDigest is equal for two states at one index if both have reclaimed the same ended records. It is 0 below format 4.
	StateDigest uint64 `json:"state_digest,string"`
}

func describeState(disk *storage.Disk) (StateDescription, error) {
	summary := disk.GetMachine().GetSummary()
	digest, err := disk.LoadStateDigest()
	return StateDescription{
		Index: summary.Index, LogHash: summary.Hash[:], HistoryID: summary.GetHistoryID(), TimeFloor: summary.Floor.ToTime().UTC(),
		GrantCount: disk.GetMachine().GetGrantCount(), StateDigest: digest,
	}, err
}

// VerifyReport describes a backup, and the state after the archived log.
type VerifyReport struct {
	Description
	Log LogReport `json:"log"`
}

// Verify restores input into a temporary directory, reads all of its state, and builds its check index. It needs no
// cluster and no private key. It checks who signed input only if nodesPath names a file with the nodes.
func Verify(input Input, nodesPath string) (report VerifyReport, err error) {
	policy := integrityOnlyPolicy
	if nodesPath != "" {
		policy.allowsUnsigned = input.AllowUnsigned
		if policy.isTrusted, err = loadTrustedKeys(nodesPath, input.TrustedKeys); err != nil {
			return report, err
		}
	}
	directory, err := os.MkdirTemp("", "grantd-verify-")
	if err != nil {
		return report, err
	}
	defer os.RemoveAll(directory)
	err = useDisk(directory, storage.Options{}, false, func(disk *storage.Disk) (err error) {
		report, err = (&loader{disk: disk, policy: policy}).loadInput(input)
		return err
	})
	return report, err
}

// loader builds a state on a disk that no replica runs on.
type loader struct {
	disk   *storage.Disk
	policy trustPolicy
	// output is nil if the disk is temporary.
	output *nodeArchives
	// unverified are the applied constraints that no outcome hash follows.
	unverified []idempotency.AmbiguousConstraint
}

// loadInput installs input on an empty disk.
func (l *loader) loadInput(input Input) (report VerifyReport, err error) {
	sources, err := input.listSources()
	if err != nil {
		return report, err
	}
	backupPath, err := sources.selectBackup(input)
	if err != nil {
		return report, err
	}
	hasLogTail, err := l.loadBackup(backupPath, &report.Description)
	if err != nil {
		return report, fmt.Errorf("backup %s: %w", backupPath, err)
	}
	chain, err := l.findChain(sources.logs, report.ClusterID, input.End)
	if err != nil {
		return report, err
	}
	unavailableCount, err := l.output.importAuditSegments(sources.auditParents, l.disk)
	if err != nil {
		return report, err
	}
	// An offline backup's log tail can have acknowledged entries, so it is dropped only if the archive replaces or extends it,
	// or the operator has selected an end.
	var commitIndex uint64
	if hasLogTail && input.End == nil && l.disk.ContainsPosition(chain.End) {
		if _, err := l.disk.ApplyCommitted(); err != nil {
			return report, fmt.Errorf("backup %s: %w", backupPath, err)
		}
		commitIndex = chain.End.Index
	}
	if report.StateDescription, err = describeState(l.disk); err == nil {
		err = l.disk.ScanState(func(_, _ []byte) { report.KeyCount++ })
	}
	if err != nil {
		return report, fmt.Errorf("backup %s: %w", backupPath, err)
	}
	report.Log, err = l.applyChain(chain, input.End != nil || !l.disk.ContainsPosition(chain.End))
	report.Log.commitIndex, report.Log.UnavailableAuditSegmentCount = commitIndex, unavailableCount
	return report, err
}

// loadBackup installs the backup's image, and stores its log tail without applying it. It fills in the header's part of description.
func (l *loader) loadBackup(location objectstore.Location, description *Description) (hasLogTail bool, err error) {
	file, err := location.Open(".")
	if err != nil {
		return false, err
	}
	defer file.Close()
	backup, err := readBackupFile(file.(objectstore.File))
	if err != nil {
		return false, err
	}
	header := backup.header
	*description = Description{
		ClusterID: header.ClusterId, Node: header.Node, ProgramVersion: header.ProgramVersion, SignerKey: header.SignerKey,
	}
	if err := l.policy.checkBackupSigner(header); err != nil {
		return false, err
	}
	if err = l.disk.LoadTransfer(backup.body); err == nil && header.HasLogTail {
		err = l.disk.LoadTransfer(backup.body)
	}
	if err != nil {
		return false, err
	}
	return header.HasLogTail, backup.verifyBody()
}

// unusedIncarnation is even, unlike that of any replica, so Apply builds no answers to proposals.
const unusedIncarnation = 2

// isVolumeEmpty reports whether directory is absent or has no store.
func isVolumeEmpty(directory string) (bool, error) {
	if _, err := os.Stat(directory); errors.Is(err, os.ErrNotExist) {
		return true, nil
	}
	volume, err := pebblekv.OpenVolume(directory, pebblekv.Options{})
	if err != nil {
		return false, err
	}
	names, err := volume.List()
	return err == nil && len(names) == 0, errors.Join(err, volume.Close())
}

// useDisk calls use with the disk in directory, which may hold stores only if hasData.
func useDisk(directory string, options storage.Options, hasData bool, use func(*storage.Disk) error) (err error) {
	volume, err := pebblekv.OpenVolume(directory, pebblekv.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, volume.Close()) }()
	names, err := volume.List()
	switch {
	case err != nil:
		return err
	case !hasData && len(names) > 0:
		return fmt.Errorf("data directory %s is not empty; move it away, and keep it until the restore is complete", directory)
	}
	options.State = state.Options{Incarnation: unusedIncarnation, AuditArchive: options.State.AuditArchive}
	disk, err := storage.Open(volume, options)
	if err != nil {
		return err
	}
	if err = errors.Join(use(disk), disk.Close()); err != nil && !hasData {
		// The directory is left as it was found, so that the command can be repeated.
		names, _ = volume.List()
		for _, name := range names {
			err = errors.Join(err, volume.Remove(name))
		}
	}
	return err
}
