package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/audit"
)

// VerifyDisksCoverExport fails if an exported audit log has a record beyond the log of every voter, which proves a data loss.
func (c *Cluster) VerifyDisksCoverExport(ctx context.Context, export io.Reader) error {
	last, clusterID, err := readExportEnd(export)
	if err != nil {
		return err
	}
	var lastIndex uint64
	var voters []string
	for _, report := range c.CollectClusterStatuses(ctx) {
		status := report.Status
		if status != nil && clusterID != "" && clusterID != status.GetClusterId() {
			return fmt.Errorf("the export is of cluster %q, but node %q belongs to %q", clusterID, status.GetNode(), status.GetClusterId())
		}
		for _, node := range status.GetNodes() {
			if node.GetNode().GetVoter() && node.GetNode().GetName() == status.GetNode() {
				// A release before format 4 reports only its commit index.
				lastIndex, voters = max(lastIndex, status.GetLastLogIndex(), status.GetCommitIndex()), append(voters, status.GetNode())
			}
		}
	}
	if len(voters) == 0 {
		return errors.New(`no voter gives its status; see "grantd doctor"`)
	}
	if last.GetIndex() > lastIndex {
		return fmt.Errorf("the export has log index %d of %s, but the logs of %q end by index %d, so they lack acknowledged writes; "+
			`attach a current disk, or run "grantd recover accept-data-loss"`,
			last.GetIndex(), last.GetTimeFloor().AsTime().Format(time.RFC3339), voters, lastIndex)
	}
	return nil
}

// readExportEnd verifies export, and returns its last record and the cluster ID in its last clock evidence.
func readExportEnd(export io.Reader) (last *pb.AuditRecord, clusterID string, err error) {
	var verifier audit.Verifier
	decoder := audit.NewDecoder(export)
	for {
		record, err := decoder.Decode()
		switch {
		case errors.Is(err, io.EOF) && last == nil:
			return nil, "", errors.New("the export has no record")
		case errors.Is(err, io.EOF):
			return last, clusterID, nil
		case err != nil:
			return nil, "", err
		}
		if err := verifier.AddRecord(record); err != nil {
			return nil, "", fmt.Errorf("line %d: %w", decoder.GetLineNumber(), err)
		}
		if last = record; len(record.GetEvidence()) > 0 {
			clusterID = record.GetEvidence()[0].GetClusterId()
		}
	}
}
