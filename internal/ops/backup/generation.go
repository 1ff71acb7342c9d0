package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/storage"
)

// The names in a directory of Follow, and in each of its generations.
const (
	generationNameFormat = logarchive.GenerationPrefix + "%08d"
	unfinishedName       = "unfinished"
	backupName           = logarchive.BackupName
	manifestName         = "manifest.json"
)

// generation is a subdirectory with one backup and the log after it, without a gap.
type generation struct {
	manifest
	log *logarchive.Writer
	// backupSize and logSize are in bytes.
	backupSize, logSize int64
}

// manifest lets Follow resume without loading the backup. A restore reads it only to select a generation by time.
type manifest struct {
	Backup    Description `json:"backup"`
	CreatedAt time.Time   `json:"created_at"`
}

func getGenerationPath(directory string, number int) string {
	return filepath.Join(directory, getGenerationName(number))
}

func getGenerationName(number int) string { return fmt.Sprintf(generationNameFormat, number) }

// listGenerations returns the numbers of the generations in directory, in ascending order.
func listGenerations(directory fs.FS) (numbers []int, err error) {
	entries, err := fs.ReadDir(directory, ".")
	for _, entry := range entries {
		var number int
		_, err := fmt.Sscanf(entry.Name(), generationNameFormat, &number)
		if err == nil && entry.Name() == getGenerationName(number) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// createGeneration replaces the directory at path with one that has a new backup of cluster.
func createGeneration(ctx context.Context, cluster Cluster, path string) (*generation, error) {
	if err := os.RemoveAll(path); err != nil {
		return nil, err
	}
	if err := durable.CreateDirectory(path); err != nil {
		return nil, err
	}
	description, err := CreateFile(filepath.Join(path, backupName), func(writer io.Writer) error { return cluster.CreateBackup(ctx, writer) })
	if err != nil {
		return nil, err
	}
	if err := writeManifest(path, manifest{description, time.Now()}); err != nil {
		return nil, err
	}
	return openGeneration(path)
}

func writeManifest(path string, content manifest) error {
	encoded, err := json.MarshalIndent(content, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(path, manifestName), bytes.NewReader(encoded))
}

// rebuildManifest derives a lost or damaged manifest from the backup of the generation at path. Its CreatedAt is then zero.
func rebuildManifest(path string) error {
	_, damage := readManifest(os.DirFS(path))
	if damage == nil {
		return nil
	}
	report, err := Verify(Input{BackupPath: filepath.Join(path, backupName)}, "")
	if err != nil {
		return fmt.Errorf("%s has neither an intact manifest nor an intact backup, so move it away: %w", path, errors.Join(damage, err))
	}
	return writeManifest(path, manifest{Backup: report.Description})
}

func readManifest(generation fs.FS) (stored manifest, err error) {
	encoded, err := fs.ReadFile(generation, manifestName)
	if err == nil {
		err = json.Unmarshal(encoded, &stored)
	}
	return stored, err
}

func verifyManifestFile(path string) error {
	_, err := readManifest(os.DirFS(filepath.Dir(path)))
	return err
}

// verifyBackupFile verifies the digest and the signature of a backup, but does not load it.
func verifyBackupFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := readBackupFile(file); err != nil {
		return fmt.Errorf("backup %s: %w", path, err)
	}
	return nil
}

// verifyGeneration fails unless the generation at path has an intact backup, described by backup, and its whole log up to last.
func verifyGeneration(path string, backup Description, last storage.Position) error {
	if err := verifyBackupFile(filepath.Join(path, backupName)); err != nil {
		return err
	}
	_, err := logarchive.FindChain([]logarchive.Source{logarchive.OpenDirectory(path)}, logarchive.Query{
		ClusterID: backup.ClusterID, Start: storage.NewPosition(backup.Index, backup.LogHash), IsTrusted: integrityOnlyPolicy.isTrusted,
		End: &logarchive.End{Index: last.Index},
	})
	return err
}

func openGeneration(path string) (*generation, error) {
	stored, err := readManifest(os.DirFS(path))
	g := &generation{manifest: stored}
	if err == nil {
		g.log, err = logarchive.OpenWriter(path)
	}
	if err == nil {
		err = g.measureFiles(path)
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	return g, nil
}

func (g *generation) measureFiles(path string) error {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		information, err := entry.Info()
		if err != nil {
			return err
		}
		if entry.Name() == backupName {
			g.backupSize = information.Size()
		} else {
			g.logSize += information.Size()
		}
	}
	return err
}

// detectLostBytes reports whether the files at path have become smaller since the last call, as after the deletion of one.
func (g *generation) detectLostBytes(path string) bool {
	var measured generation
	if err := measured.measureFiles(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false // The next call compares with the same sizes.
	}
	isSmaller := measured.backupSize < g.backupSize || measured.logSize < g.logSize
	g.backupSize, g.logSize = measured.backupSize, measured.logSize
	return isSmaller
}

// closeLog does nothing for a nil generation.
func (g *generation) closeLog() {
	if g != nil {
		_ = g.log.Close() // Every segment is already synced.
	}
}

func (g *generation) getLastPosition() storage.Position {
	if last := g.log.GetLastPosition(); last.Index != 0 {
		return last
	}
	return storage.NewPosition(g.Backup.Index, g.Backup.LogHash)
}

// copyLog appends segments until it has every entry that was released before the call,
// or the cluster does not continue the generation. It returns the last response.
// Unless isFinalCopy, the voter does not count the generation's entries as copied.
func (g *generation) copyLog(ctx context.Context, cluster Cluster, isFinalCopy bool) (*pb.ReadLogSegmentResponse, error) {
	for targetIndex := uint64(0); ; {
		response, segment, err := fetchSegment(ctx, cluster, g.getLastPosition(), isFinalCopy)
		if segment == nil {
			return response, err
		}
		if err := g.log.AppendSegment(segment.Span, response.Segment); err != nil {
			return nil, err
		}
		g.logSize += int64(len(response.Segment))
		if targetIndex == 0 {
			targetIndex = response.ReleasedIndex
		}
		if segment.Last.Index >= targetIndex {
			return response, nil
		}
	}
}

// fetchSegment returns the segment after last, which is nil after an error or if the response has none.
func fetchSegment(
	ctx context.Context, cluster Cluster, last storage.Position, isFinalCopy bool,
) (*pb.ReadLogSegmentResponse, *logarchive.Segment, error) {
	request := &pb.ReadLogSegmentRequest{AfterIndex: last.Index, AfterHash: last.Hash[:], UploadIsFailing: !isFinalCopy}
	response, err := cluster.ReadLogSegment(ctx, request)
	if err != nil || len(response.Segment) == 0 {
		return response, nil, err
	}
	segment, err := logarchive.ReadSegment(bytes.NewReader(response.Segment))
	if err == nil && segment.Previous != last {
		err = fmt.Errorf("it follows entry %s, expected %s", segment.Previous, last)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("the cluster sent an invalid log segment: %w", err)
	}
	return response, segment, nil
}
