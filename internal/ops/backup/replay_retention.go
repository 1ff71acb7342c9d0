package backup

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
)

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
	retention := mergeRetentions(r.lost.retention, r.own.retention)
	if proto.Equal(retention, mergeRetentions(nil, r.own.retention)) {
		return nil
	}
	return []*pb.Write{{Operation: &pb.Write_SetAuditRetention{SetAuditRetention: &pb.SetAuditRetentionRequest{Retention: retention}}}}
}
