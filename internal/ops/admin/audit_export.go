package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/state/audit"
)

// VerifyDisksCoverExport fails if an exported audit log has a record beyond the log of every voter, which proves a data loss.
func (c *Cluster) VerifyDisksCoverExport(ctx context.Context, export io.Reader) error {
	last, clusterID, err := readExportEnd(export)
	if err != nil {
		return err
	}
	return c.verifyDisksCoverEntry(ctx, clusterID, last)
}

// VerifyDisksCoverArchive fails if the log archive in directory has an entry beyond the log of every voter, which proves a data loss.
func (c *Cluster) VerifyDisksCoverArchive(ctx context.Context, directory string) error {
	header, err := logarchive.FindNewestHeader(logarchive.OpenDirectory(directory))
	if err != nil {
		return err
	}
	last := &pb.AuditRecord{Index: header.GetLast().GetIndex(), TimeFloor: model.Time(header.FloorUnixNanos).ToProto()}
	return c.verifyDisksCoverEntry(ctx, header.ClusterId, last)
}

// verifyDisksCoverEntry uses only the index and the floor of last. An empty clusterID matches any cluster.
func (c *Cluster) verifyDisksCoverEntry(ctx context.Context, clusterID string, last *pb.AuditRecord) error {
	reports := c.CollectClusterStatuses(ctx)
	for _, report := range reports {
		if status := report.Status; status != nil && clusterID != "" && clusterID != status.GetClusterId() {
			return fmt.Errorf("it is of cluster %q, but node %q belongs to %q", clusterID, status.GetNode(), status.GetClusterId())
		}
	}
	return compareLogEnds(reports, last)
}

// compareLogEnds ignores a voter that is cut off from those that wait, because they would serve without it.
func compareLogEnds(reports []StatusReport, last *pb.AuditRecord) error {
	var voters []string
	for _, report := range reports {
		for _, node := range report.Status.GetNodes() {
			if report.Status.GetDisksUnverified() && node.GetNode().GetVoter() && node.GetReachable() {
				voters = append(voters, node.GetNode().GetName())
			}
		}
	}
	if len(voters) == 0 {
		return explainMissingWait(reports)
	}
	for _, report := range reports {
		// A release before format 4 reports only what is committed. A history that a data loss abandoned can have a higher index.
		status := report.Status
		lastIndex := max(status.GetLastLogIndex(), status.GetCommitIndex())
		floor := max(model.TimeFromProto(status.GetLastLogFloor()), model.TimeFromProto(status.GetTimeFloor()))
		if slices.Contains(voters, status.GetNode()) && lastIndex >= last.GetIndex() && floor >= model.TimeFromProto(last.GetTimeFloor()) {
			return nil
		}
	}
	slices.Sort(voters)
	return fmt.Errorf("it has log index %d of %s, but the logs of %q end earlier, so they lack acknowledged writes; "+
		`reconnect the other voters, attach a current disk, or run "grantd recover accept-data-loss"`,
		last.GetIndex(), last.GetTimeFloor().AsTime().Format(time.RFC3339), slices.Compact(voters))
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
