// Package backup creates, verifies and restores backups, and replays an audit log
// onto a restored cluster.
//
// A backup lacks every revocation that followed it, so a restore never continues
// the old cluster. It founds a new one, under a new cluster ID, in which all grants
// are suspended and one certificate is accepted, until that certificate's owner
// has repeated the lost revocations. docs/backup.md has the procedure, docs/contributing/formats.md the file
// format, and journal/decisions/disaster-recovery.md the reasoning.
package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"polaris.example/grantd/internal/base/version"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/pebblekv"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

const (
	// signature starts every backup file.
	signature     = "grantd backup 1\n"
	maxHeaderSize = 4 << 10
	bufferSize    = 256 << 10
)

// Description is what a backup contains.
type Description struct {
	ClusterID      string    `json:"cluster_id"`
	Node           string    `json:"node"`
	ProgramVersion string    `json:"program_version"`
	Index          uint64    `json:"index"`
	TimeFloor      time.Time `json:"time_floor"`
	// GrantCount includes ended grants that are still retained.
	GrantCount int `json:"grant_count"`
	KeyCount   int `json:"key_count"`

	// commitIndex is the index before the log tail, or 0 without one.
	commitIndex uint64
}

// writeBackup writes the signature, a header, what writeBody writes, and the SHA-256
// of all that. A file for which writeBody fails has no digest and is never accepted.
func writeBackup(writer io.Writer, identity storage.Identity, hasLogTail bool, writeBody func(io.Writer) error) error {
	header, err := (&wire.BackupHeader{
		ClusterId: identity.ClusterID, Node: identity.Node, ProgramVersion: version.Get(), HasLogTail: hasLogTail,
	}).MarshalVT()
	if err != nil {
		return err
	}
	buffered, digest := bufio.NewWriterSize(writer, bufferSize), sha256.New()
	hashed := io.MultiWriter(buffered, digest)
	// Flush returns any error of buffered.
	_, _ = io.WriteString(hashed, signature)
	_ = frame.Write(hashed, header)
	if err := writeBody(hashed); err != nil {
		return err
	}
	_, _ = buffered.Write(digest.Sum(nil))
	return buffered.Flush()
}

// readHeader verifies the digest of file first, so that nothing damaged is parsed.
// It returns a reader of the body.
func readHeader(file *os.File) (*wire.BackupHeader, io.Reader, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, nil, err
	}
	start := make([]byte, len(signature))
	if _, err := file.ReadAt(start, 0); err != nil || string(start) != signature {
		return nil, nil, fmt.Errorf("it does not start with %q, so it is not a backup that this version reads", signature)
	}
	hashedSize := max(info.Size()-sha256.Size, int64(len(signature)))
	digest := sha256.New()
	if _, err := io.Copy(digest, io.NewSectionReader(file, 0, hashedSize)); err != nil {
		return nil, nil, err
	}
	stated := make([]byte, sha256.Size)
	if _, err := file.ReadAt(stated, hashedSize); err != nil || !bytes.Equal(stated, digest.Sum(nil)) {
		return nil, nil, errors.New("it is truncated or damaged: its SHA-256 digest does not match")
	}
	body := bufio.NewReaderSize(io.NewSectionReader(file, int64(len(signature)), hashedSize-int64(len(signature))), bufferSize)
	header := &wire.BackupHeader{}
	encoded, err := frame.Read(body, nil, maxHeaderSize)
	if err == nil {
		err = header.UnmarshalVT(encoded)
	}
	return header, body, err
}

// loadBackup installs the backup at path on an empty disk.
func loadBackup(disk *storage.Disk, path string) (description Description, err error) {
	file, err := os.Open(path)
	if err != nil {
		return description, err
	}
	defer file.Close()
	header, body, err := readHeader(file)
	if err == nil {
		err = disk.LoadTransfer(body)
	}
	if err == nil && header.HasLogTail {
		description.commitIndex = disk.GetMachine().GetSummary().Index
		err = disk.LoadTransfer(body)
	}
	if err == nil {
		description.KeyCount, err = disk.CountKeys()
	}
	if err != nil {
		return description, fmt.Errorf("backup %s: %w", path, err)
	}
	summary := disk.GetMachine().GetSummary()
	description.ClusterID = header.ClusterId
	description.Node = header.Node
	description.ProgramVersion = header.ProgramVersion
	description.Index, description.TimeFloor = summary.Index, summary.Floor.ToTime().UTC()
	description.GrantCount = disk.GetMachine().GetGrantCount()
	return description, nil
}

// useDisk calls use with the disk in directory, which may hold stores only if hasData.
func useDisk(directory string, identity storage.Identity, hasData bool, use func(*storage.Disk) error) (err error) {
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
	disk, err := storage.Open(volume, storage.Options{Identity: identity})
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

// Verify restores the backup at path into a temporary directory, reads all of its
// state, and builds its check index. It needs no cluster and no keys.
func Verify(path string) (description Description, err error) {
	directory, err := os.MkdirTemp("", "grantd-verify-")
	if err != nil {
		return description, err
	}
	defer os.RemoveAll(directory)
	err = useDisk(directory, storage.Identity{}, false, func(disk *storage.Disk) (err error) {
		description, err = loadBackup(disk, path)
		return err
	})
	return description, err
}

// CreateFile durably creates path, with mode 0600, from what write writes. The
// file appears only once it is complete and Verify accepts it, and never replaces another.
func CreateFile(path string, write func(io.Writer) error) (description Description, err error) {
	if _, err := os.Lstat(path); err == nil {
		return description, fmt.Errorf("refusing to overwrite %s", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return description, err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return description, err
	}
	if description, err = Verify(file.Name()); err != nil {
		return description, err
	}
	// Unlike a rename, a link fails if a concurrent backup has taken the path.
	if err := os.Link(file.Name(), path); err != nil {
		return description, err
	}
	return description, syncPath(filepath.Dir(path))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
