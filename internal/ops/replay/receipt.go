package replay

import (
	"context"
	"encoding/base64"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/validation"
)

// The audit log omits a caller's refused writes beyond a quota. A replay lists those in receipts, so that its next run skips them too.
// A receipt is a revocation of receiptSubject with their keys as its reason: in every format, an admin's is always audited.
// Receipts also list the results of listRenameKeys.
const (
	receiptSubject = "grantd:replay-audit"
	keysPerReceipt = validation.MaxReasonBytes * 3 / 4 / len(writeKey{})
)

func isReceipt(write *pb.Write) bool { return write.GetRevokeSubject().GetSubject() == receiptSubject }

// sendReceipts records those of the executed keys that the audit log lacks.
func (r *replay) sendReceipts(ctx context.Context, keys []writeKey) error {
	if len(keys) == 0 {
		return nil
	}
	err := r.readNewRecords(ctx)
	keys = slices.DeleteFunc(keys, func(key writeKey) bool { return r.own.executedWrites[key] })
	if err != nil || len(keys) == 0 {
		return err
	}
	request := &pb.BatchWriteRequest{}
	for chunk := range slices.Chunk(keys, keysPerReceipt) {
		request.Writes = append(request.Writes, newReceipt(chunk))
	}
	response, err := r.cluster.BatchWrite(ctx, request)
	for _, result := range response.GetResults() {
		if failure := apierror.FromProto(result.GetError()); failure != nil {
			return failure
		}
	}
	return err
}

func newReceipt(keys []writeKey) *pb.Write {
	var joined []byte
	for _, key := range keys {
		joined = append(joined, key[:]...)
	}
	request := &pb.RevokeSubjectRequest{Subject: receiptSubject, Reason: base64.RawStdEncoding.EncodeToString(joined)}
	return &pb.Write{Operation: &pb.Write_RevokeSubject{RevokeSubject: request}}
}

// addReceipts ignores a caller that revokes itself, which needs no admin role.
func (h *ownHistory) addReceipts(record *pb.AuditRecord) {
	for _, call := range record.GetCalls() {
		for _, event := range call.GetEvents() {
			if !isReceipt(event.GetWrite()) || event.ErrorReason != "" || call.GetCaller().GetSubject() == receiptSubject {
				continue
			}
			joined, _ := base64.RawStdEncoding.DecodeString(event.Write.GetRevokeSubject().Reason) // Other text matches no write.
			for ; len(joined) >= len(writeKey{}); joined = joined[len(writeKey{}):] {
				h.executedWrites[writeKey(joined)] = true
				h.addRenameKey(writeKey(joined))
			}
		}
	}
}
