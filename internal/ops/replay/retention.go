package replay

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
)

const retentionReasonFormat = "repeated from the lost record %d"

func (h *ownHistory) addRetentionChange(request *pb.SetAuditRetentionRequest) {
	h.retention = mergeRetentions(h.retention, request.Retention)
	var sequence uint64
	if _, err := fmt.Sscanf(request.Reason, retentionReasonFormat, &sequence); err != nil {
		h.operatorRetention = mergeRetentions(h.operatorRetention, request.Retention)
	}
	h.replayedRetentionSequence = max(h.replayedRetentionSequence, sequence)
}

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
	if r.lost.retentionSequence <= r.own.replayedRetentionSequence || proto.Equal(retention, mergeRetentions(nil, r.own.retention)) {
		return nil
	}
	request := &pb.SetAuditRetentionRequest{Retention: retention, Reason: fmt.Sprintf(retentionReasonFormat, r.lost.retentionSequence)}
	return []*pb.Write{{Operation: &pb.Write_SetAuditRetention{SetAuditRetention: request}}}
}
