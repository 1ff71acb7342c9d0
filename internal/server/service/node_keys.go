package service

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/state/migration"
)

// keyReporter keeps the trust record informed of the keys in this node's server certificate and CA file.
type keyReporter struct {
	*service
	// record is the latest that was found to contain keys.
	record *pb.TrustRecord
	keys   *pb.ReportNodeKeysRequest
}

// reportKeys writes a report if it would change the applied record.
func (r *keyReporter) reportKeys(ctx context.Context) *apierror.Error {
	summary, keys := r.Replica.GetSummary(), r.Trust.ListKeys()
	if !summary.HasRule(migration.TrustRecordHasGenerations) || summary.Access.IsQuarantined() ||
		summary.Trust == r.record && proto.Equal(keys, r.keys) {
		return nil
	}
	node, canWrite := r.getWritingNode()
	if !canWrite {
		return nil
	}
	report := &pb.ReportNodeKeysRequest{
		Node: node, ExpectedGeneration: summary.Trust.Generation,
		ServerKey: keys.ServerKey, AuthorityKeys: limitAuthorityKeys(summary.Trust, keys.AuthorityKeys),
	}
	keepsRemovals, keepsRetired := summary.HasRule(migration.PromotionKeepsAuthorityRemovals), summary.HasRule(migration.RetirementsAreKept)
	if trust.FindNode(summary.Trust, node) == nil ||
		!trust.ApplyReport(trust.BeginGeneration(summary.Trust), report, keepsRemovals, keepsRetired) {
		r.record, r.keys = summary.Trust, keys
		return nil
	}
	return r.writeAsNode(ctx, node, func(operationID string) *pb.Write {
		request := proto.CloneOf(report)
		request.OperationId = operationID
		return &pb.Write{Operation: &pb.Write_ReportNodeKeys{ReportNodeKeys: request}}
	})
}

// limitAuthorityKeys prefers the authorities that record has, because it would take an omitted one for removed.
func limitAuthorityKeys(record *pb.TrustRecord, keys [][]byte) [][]byte {
	if len(keys) > trust.MaxReportedAuthorityCount {
		keys = slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool { return trust.FindAuthority(record, key) == nil })
	}
	return keys[:min(len(keys), trust.MaxReportedAuthorityCount)]
}
