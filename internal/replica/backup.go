package replica

import (
	"context"
	"io"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

// ReadAsAdmin returns once caller is known to be an admin, the replica has applied
// every write that was acknowledged before the call, and all that it had applied is released.
func (r *Replica) ReadAsAdmin(ctx context.Context, caller *wire.Caller) error {
	return r.Read(ctx, caller, func(reader *queries.Reader, interval model.Interval) error {
		if interval.Latest == model.MaxTime {
			if failure := access.CheckValidityWithoutClock(caller, r.GetTimeBounds()); failure != nil {
				return failure
			}
		}
		if !reader.GetSummary().Access.IsAuthorized(caller, access.CreateBackup, access.Cluster) {
			return apierror.New(apierror.PermissionDenied, "a backup requires the admin role")
		}
		return nil
	})
}

// WriteImage writes the applied state as a transfer. It stalls nothing.
func (r *Replica) WriteImage(writer io.Writer) error { return r.disk.WriteImage(writer) }

// GetSigner returns the node's identity and the key that signs its backups.
func (r *Replica) GetSigner() logarchive.Signer { return r.logArchiver.GetSigner() }

// ReadLogSegment returns the released entries after the requested one.
func (r *Replica) ReadLogSegment(request *pb.ReadLogSegmentRequest) *pb.ReadLogSegmentResponse {
	return r.logArchiver.ReadLogSegment(request)
}

// ReadAuditSegment returns the first segment of the audit archive that has a record after afterSequence.
func (r *Replica) ReadAuditSegment(afterSequence uint64) (*pb.ReadAuditSegmentResponse, error) {
	return r.archive.ReadNextSegment(r.GetSummary(), afterSequence)
}
