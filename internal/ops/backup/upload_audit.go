package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"polaris.example/grantd/internal/replica/auditarchive"
	"polaris.example/grantd/internal/state/audit"
)

func getAuditObjectName(firstSequence uint64) string {
	return path.Join(auditarchive.DirectoryName, auditarchive.GetSegmentName(firstSequence))
}

// hasAuditSegment reports whether the bucket has the records of the directory's segment name.
func (u *uploader) hasAuditSegment(name string) bool {
	file, err := u.measureFile(path.Join(auditarchive.DirectoryName, name))
	return errors.Is(err, os.ErrNotExist) || err == nil && !u.isPending(file)
}

// uploadAuditSegments stores the records that the bucket lacks. It has mirror fetch those of a damaged segment again.
func (u *uploader) uploadAuditSegments(ctx context.Context, mirror *auditarchive.Mirror) error {
	rejected, err := u.listFiles(path.Join(auditarchive.DirectoryName, auditarchive.RejectedDirectoryName), func(string) bool { return true })
	if err != nil {
		return err
	}
	// The object of a rejected file has the same size, but a restart may have interrupted the deletion that follows its upload.
	for _, file := range slices.DeleteFunc(rejected, u.objects.isProcessed) {
		if err := u.uploadRejectedSegment(ctx, file); err != nil {
			return err
		}
		u.objects.markProcessed(file)
	}
	segments, err := u.listFiles(auditarchive.DirectoryName, auditarchive.IsSegmentName)
	if err != nil || !slices.ContainsFunc(segments, u.isPending) {
		return err
	}
	storedSequences := u.objects.listAuditSequences()
	return u.uploadFiles(ctx, segments, func(ctx context.Context, file localFile) error {
		encoded, err := os.ReadFile(filepath.Join(u.directory, file.name))
		if err != nil {
			return err
		}
		if _, err := audit.DecodeSegment(encoded); err != nil {
			return cmp.Or(mirror.RejectSegment(path.Base(file.name), err), errFileRejected)
		}
		return u.uploadMissingRecords(ctx, encoded, storedSequences)
	})
}

// uploadRejectedSegment moves the object of an abandoned segment to the rejected ones.
// The object of a damaged segment is its intact copy, and stays.
func (u *uploader) uploadRejectedSegment(ctx context.Context, file localFile) error {
	encoded, err := os.ReadFile(filepath.Join(u.directory, file.name))
	if err == nil && !u.isUploaded(file) {
		err = u.putObject(ctx, file.name, encoded)
	}
	if err != nil {
		return err
	}
	// A rejected file has its former name and a time as the extension.
	formerName := path.Join(auditarchive.DirectoryName, strings.TrimSuffix(path.Base(file.name), path.Ext(file.name)))
	if !u.isUploaded(localFile{formerName, file.sizeBytes}) || parseLastSequence(encoded) == 0 {
		return nil
	}
	stored, err := u.bucket.ReadFile(formerName)
	if err != nil || !bytes.Equal(stored, encoded) {
		return ignoreUnavailable(err)
	}
	u.objects.clearProcessed() // A segment may have been omitted because the object covered its sequences.
	return u.deleteObject(ctx, formerName)
}

// parseLastSequence returns 0 for a damaged segment.
func parseLastSequence(encoded []byte) uint64 {
	records, err := audit.DecodeSegment(encoded)
	if err != nil {
		return 0
	}
	return records[len(records)-1].Record.Sequence
}

// uploadMissingRecords stores the records of encoded that no intact object has. storedSequences has the first sequence of each object,
// in ascending order. Their boundaries differ from those of encoded if the directory has fetched the records again from another voter.
func (u *uploader) uploadMissingRecords(ctx context.Context, encoded []byte, storedSequences []uint64) error {
	header, err := audit.ReadSegmentHeader(bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	next := header.FirstSequence
	uploadUntil := func(last uint64) error {
		if next > last {
			return nil
		}
		selected, err := auditarchive.SelectRecords(encoded, next, last)
		if err == nil {
			err = u.putObject(ctx, getAuditObjectName(next), selected)
		}
		if err == nil {
			u.objects.setLastNumber(getAuditObjectName(next), last)
		}
		return err
	}
	position, _ := slices.BinarySearch(storedSequences, next+1)
	for _, first := range storedSequences[max(0, position-1):] {
		if first > header.LastSequence {
			break
		}
		last, err := u.findLastNumber(getAuditObjectName(first), parseLastSequence)
		if err == nil && last != 0 {
			err = uploadUntil(first - 1)
		}
		if err != nil {
			return err
		}
		next = max(next, last+1)
	}
	return uploadUntil(header.LastSequence)
}
