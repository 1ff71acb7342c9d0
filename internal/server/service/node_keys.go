package service

import (
	"context"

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
	keepsRemovals, keepsRetired := summary.HasRule(migration.PromotionKeepsAuthorityRemovals), summary.HasRule(migration.RetirementsAreKept)
	if !keepsRetired {
		keys.AuthorityExpiries = nil
	}
	if !summary.HasRule(migration.TrustRecordHasGenerations) || summary.Access.IsQuarantined() ||
		summary.Trust == r.record && proto.Equal(keys, r.keys) {
		return nil
	}
	node, canWrite := r.getWritingNode()
	if !canWrite {
		return nil
	}
	report := &pb.ReportNodeKeysRequest{Node: node, ExpectedGeneration: summary.Trust.Generation, ServerKey: keys.ServerKey}
	copyAuthorities(report, keys, summary.Trust)
	if trust.FindNode(summary.Trust, node) == nil ||
		!trust.ApplyReport(trust.BeginGeneration(summary.Trust), report, summary.Floor, keepsRemovals, keepsRetired) {
		r.record, r.keys = summary.Trust, keys
		return nil
	}
	return r.writeAsNode(ctx, node, func(operationID string) *pb.Write {
		request := proto.CloneOf(report)
		request.OperationId = operationID
		return &pb.Write{Operation: &pb.Write_ReportNodeKeys{ReportNodeKeys: request}}
	})
}

// copyAuthorities adds to report as many authorities of keys as it can have.
// It prefers those that record has, because that would take an omitted one for removed.
func copyAuthorities(report, keys *pb.ReportNodeKeysRequest, record *pb.TrustRecord) {
	exceedsLimit := len(keys.AuthorityKeys) > trust.MaxReportedAuthorityCount
	for index, key := range keys.AuthorityKeys {
		if exceedsLimit && (trust.FindAuthority(record, key) == nil || len(report.AuthorityKeys) == trust.MaxReportedAuthorityCount) {
			continue
		}
		report.AuthorityKeys = append(report.AuthorityKeys, key)
		if len(keys.AuthorityExpiries) > 0 {
			report.AuthorityExpiries = append(report.AuthorityExpiries, keys.AuthorityExpiries[index])
		}
	}
}
