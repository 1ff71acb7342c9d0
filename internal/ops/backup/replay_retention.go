package backup

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
)

const retentionReason = "repeated after a data loss"

// mergeRetentions returns the effect of two changes, each of which keeps the bounds that it leaves unset. Either may be nil.
func mergeRetentions(earlier, later *pb.AuditRetention) *pb.AuditRetention {
	merged := &pb.AuditRetention{
		MaxAge: earlier.GetMaxAge(), MaxBytes: cmp.Or(later.GetMaxBytes(), earlier.GetMaxBytes()),
		SecurityMaxAge: earlier.GetSecurityMaxAge(), SecurityMaxBytes: cmp.Or(later.GetSecurityMaxBytes(), earlier.GetSecurityMaxBytes()),
	}
	if later.GetMaxAge().AsDuration() != 0 {
		merged.MaxAge = later.MaxAge
	}
	if later.GetSecurityMaxAge().AsDuration() != 0 {
		merged.SecurityMaxAge = later.SecurityMaxAge
	}
	return merged
}

// listRetentionWrites restores the lost bounds of the audit retention, except for those that were set after the loss.
func (r *replay) listRetentionWrites() []*pb.Write {
	retention := mergeRetentions(mergeRetentions(r.own.retention, r.lost.retention), r.own.operatorRetention)
	if proto.Equal(retention, mergeRetentions(nil, r.own.retention)) {
		return nil
	}
	request := &pb.SetAuditRetentionRequest{Retention: retention, Reason: retentionReason}
	write := &pb.Write{Operation: &pb.Write_SetAuditRetention{SetAuditRetention: request}}
	// An earlier run can have sent the same bounds, and a later one others.
	delete(r.own.executedWrites, newWriteKey(write))
	return []*pb.Write{write}
}
