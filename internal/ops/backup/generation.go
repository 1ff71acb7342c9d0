package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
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
	generationNameFormat = "generation-%08d"
	unfinishedName       = "unfinished"
	backupName           = "grantd.backup"
	manifestName         = "manifest.json"
)

// generation is a subdirectory with one backup and the log after it, without a gap.
type generation struct {
	manifest
	log *logarchive.Writer
	// backupSize and logSize are in bytes.
	backupSize, logSize int64
}

// manifest lets Follow resume without loading the backup. A restore does not read it.
type manifest struct {
	Backup    Description `json:"backup"`
	CreatedAt time.Time   `json:"created_at"`
}

func getGenerationPath(directory string, number int) string {
	return filepath.Join(directory, fmt.Sprintf(generationNameFormat, number))
}

// listGenerations returns the numbers of the generations in directory, in ascending order.
func listGenerations(directory string) (numbers []int, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		var number int
		_, err := fmt.Sscanf(entry.Name(), generationNameFormat, &number)
		if err == nil && entry.Name() == fmt.Sprintf(generationNameFormat, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

func findNewestGeneration(directory string) (path string, err error) {
	numbers, err := listGenerations(directory)
	if err != nil {
		return "", err
	}
	if len(numbers) == 0 {
		return "", fmt.Errorf(`directory %s has no complete generation; expected a backup file, or the directory of "grantd backup follow"`,
			directory)
	}
	return getGenerationPath(directory, numbers[len(numbers)-1]), nil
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
	encoded, err := json.MarshalIndent(manifest{description, time.Now()}, "", "  ")
	if err == nil {
		err = durable.WriteFile(filepath.Join(path, manifestName), bytes.NewReader(encoded))
	}
	if err != nil {
		return nil, err
	}
	return openGeneration(path)
}

func openGeneration(path string) (*generation, error) {
	g := &generation{}
	encoded, err := os.ReadFile(filepath.Join(path, manifestName))
	if err == nil {
		err = json.Unmarshal(encoded, &g.manifest)
	}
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
func (g *generation) copyLog(ctx context.Context, cluster Cluster) (*pb.ReadLogSegmentResponse, error) {
	for targetIndex := uint64(0); ; {
		last := g.getLastPosition()
		response, err := cluster.ReadLogSegment(ctx, &pb.ReadLogSegmentRequest{AfterIndex: last.Index, AfterHash: last.Hash[:]})
		if err != nil || len(response.Segment) == 0 {
			return response, err
		}
		segment, err := logarchive.ReadSegment(bytes.NewReader(response.Segment))
		if err == nil && segment.Previous != last {
			err = fmt.Errorf("it follows entry %s, expected %s", segment.Previous, last)
		}
		if err != nil {
			return nil, fmt.Errorf("the cluster sent an invalid log segment: %w", err)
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
