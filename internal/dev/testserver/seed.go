package testserver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/ops/importer"
	"polaris.example/grantd/internal/ops/manifest"
)

const (
	seedBatchSize = 500
	exampleWrite  = `{"grant": {"subject": "user:alice", "actions": ["read"], "resource": "a/b", "ttl": "3600s"}}`
)

// LoadSeed runs the writes in the file at path, and stops at the first that fails. A file named
// *.csv or *.tsv has the form of "grantd import", *.yaml that of "grantd apply", and any other that of "grantd batch".
func (s *Server) LoadSeed(ctx context.Context, path string, format importer.Format) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if slices.Contains([]string{".csv", ".tsv"}, strings.ToLower(filepath.Ext(path))) {
		return s.importRows(ctx, content, format)
	}
	if slices.Contains([]string{".yaml", ".yml"}, strings.ToLower(filepath.Ext(path))) {
		return s.applyConfiguration(ctx, content, format)
	}
	writes, lineNumbers, err := format.ReadWrites(bytes.NewReader(content))
	if err != nil {
		return fmt.Errorf("%w\neach line must be one whole write, such as %s", err, exampleWrite)
	}
	for batch := range slices.Chunk(writes, seedBatchSize) {
		response, err := s.BatchWrite(ctx, &pb.BatchWriteRequest{Writes: batch})
		if err != nil {
			return err
		}
		for index, result := range response.GetResults() {
			if failure := apierror.FromProto(result.GetError()); failure != nil {
				return fmt.Errorf("line %d: %w", lineNumbers[index], failure)
			}
		}
		lineNumbers = lineNumbers[len(batch):]
	}
	return nil
}

func (s *Server) applyConfiguration(ctx context.Context, content []byte, format importer.Format) error {
	file, err := manifest.ParseFile(bytes.NewReader(content), format.ParseTime)
	if err != nil {
		return err
	}
	plan, err := file.PlanWithFixtures(time.Now())
	if err != nil {
		return err
	}
	if len(plan.Warnings) > 0 {
		return errors.New(plan.Warnings[0])
	}
	_, err = plan.Apply(ctx, s)
	return err
}

func (s *Server) importRows(ctx context.Context, content []byte, format importer.Format) error {
	var rowError error
	rows := importer.Importer{
		Format: format, Now: time.Now(), CreateGroups: true, ReportProgress: func(int) {},
		ReportError: func(line int, err error) { rowError = cmp.Or(rowError, fmt.Errorf("line %d: %w", line, err)) },
	}
	if err := rows.Validate(ctx, bytes.NewReader(content), func(importer.Request) error { return nil }); err != nil || rowError != nil {
		return cmp.Or(err, rowError)
	}
	// An import skips them, but a test would then fail without a visible cause.
	if expiredCount := rows.GetSummary().ExpiredCount; expiredCount > 0 {
		return fmt.Errorf("expires_at has passed in %d of the rows", expiredCount)
	}
	err := rows.Send(ctx, bytes.NewReader(content), s)
	return cmp.Or(err, rowError)
}
