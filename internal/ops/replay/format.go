package replay

import (
	"context"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/migration"
)

// After a return to an earlier version, the export has writes and fields that the cluster does not know.

func hasFormat(status *pb.GetStatusResponse, format migration.Format) bool {
	return migration.DecodeFormat(status.GetClusterFormat()) >= format
}

// adaptToFormat returns the writes that the cluster's format has, without later fields. It records the others as failures.
func (r *replay) adaptToFormat(writes []*pb.Write) []*pb.Write {
	return slices.DeleteFunc(slices.Clone(writes), func(write *pb.Write) bool {
		if format := migration.Format(writekind.GetKind(write).GetMinFormat()); !hasFormat(r.status, format) {
			r.failures = append(r.failures, fmt.Errorf("repeat %v: it needs cluster format %d; "+
				"revoke the access that it denied, and pass --without-replay to accept-grants", write, format))
			return true
		}
		adaptFields(r.status, write)
		return false
	})
}

// adaptFields sets or clears the fields of write that depend on the cluster's format.
func adaptFields(status *pb.GetStatusResponse, write *pb.Write) {
	switch operation := write.GetOperation().(type) {
	case *pb.Write_SuspendSubject:
		// The export has an event for each subject that was suspended.
		// SCIM's suspension of a renamed user's former subject must not reach the present one.
		operation.SuspendSubject.OmitsOtherSubjects = hasFormat(status, migration.Format5)
	case *pb.Write_RemoveMember:
		if !hasFormat(status, migration.Format5) {
			operation.RemoveMember.Owner = "" // The owner can have adopted a membership of the backup.
		}
	case *pb.Write_RetireAuthority:
		if !hasFormat(status, migration.Format5) {
			operation.RetireAuthority.ServerKeys = nil
		}
	}
}

// splitRefusedBatch sends the halves of a batch that the cluster could not decode, until only the writes that cause refusal fail.
func (r *replay) splitRefusedBatch(ctx context.Context, writes []*pb.Write, refusal error) error {
	if len(writes) == 1 {
		r.failures = append(r.failures, fmt.Errorf("repeat %v: %w", writes[0], refusal))
		return nil
	}
	if err := r.sendBatch(ctx, writes[:len(writes)/2]); err != nil {
		return err
	}
	return r.sendBatch(ctx, writes[len(writes)/2:])
}
