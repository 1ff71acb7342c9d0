package quota

import (
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// actionOverheadBytes is charged for each action's entry in the check index.
const actionOverheadBytes = 32

// ChargeRecord charges a new delegation or membership, and notes in it whom and how much. parent is nil for a membership.
func ChargeRecord(e *execution.Context, created entity.Grant, parent *wire.StoredGrant) ([]tables.Quota, *apierror.Error) {
	if !e.HasRule(migration.RecordsAreCharged) || e.IsAuthorized(access.ExceedQuota, access.Cluster) {
		return nil, nil
	}
	if parent.GetQuotaBytes() > 0 {
		issuers := slices.Concat(parent.IndirectIssuers, []string{parent.Issuer})
		created.IndirectIssuers = slices.DeleteFunc(issuers, func(issuer string) bool { return issuer == created.Issuer })
	}
	created.QuotaBytes = int64(created.SizeVT() + actionOverheadBytes*len(created.Actions))
	return changeUsages(e, created, func(q tables.Quota, isIndirect bool) {
		q.AddUsage(keyspace.ChooseBucket(e.Summary.Floor, created.GetValidity().ExpiresAt), isIndirect, 1, created.QuotaBytes)
	})
}

// CheckQuotaHeadroom precedes up to recordCount calls of ChargeWithoutLimit for the caller. It does not anticipate their size.
func CheckQuotaHeadroom(e *execution.Context, recordCount int) *apierror.Error {
	if recordCount == 0 || e.IsAuthorized(access.ExceedQuota, access.Cluster) {
		return nil
	}
	quota := e.Quotas.GetQuota(e.Caller.GetSubject()).ToProto(e.Summary)
	quota.Usage.GrantCount += uint64(recordCount)
	return e.Summary.CheckQuota(quota, false)
}

// ChargeWithoutLimit charges a new membership to its issuer, in a write that can no longer be refused.
func ChargeWithoutLimit(t *tables.Transaction, created entity.Grant) {
	created.QuotaBytes = int64(created.SizeVT())
	q := t.Quotas.GetQuota(created.Issuer)
	q.AddUsage(keyspace.ChooseBucket(t.Summary.Floor, created.GetValidity().ExpiresAt), false, 1, created.QuotaBytes)
	t.Quotas.PutQuotas([]tables.Quota{q})
}

// ChargeRenewal moves the charge of g to the bucket of ExpiresAt. A renewal's outcome holds a copy
// of g for the retry window, so the caller is charged the size again for that time, unless a role permits the renewal.
func ChargeRenewal(e *execution.Context, g entity.Grant, expiresAt model.Time, reason string) ([]tables.Quota, *apierror.Error) {
	floor := e.Summary.Floor
	quotas, refusal := changeUsages(e, g, func(q tables.Quota, isIndirect bool) {
		if expiresAt != g.GetValidity().ExpiresAt {
			q.AddUsage(keyspace.Bucket(g.Bucket), isIndirect, -1, -g.QuotaBytes)
			q.AddUsage(keyspace.ChooseBucket(floor, expiresAt), isIndirect, 1, g.QuotaBytes)
		}
		if g.Issuer == e.Caller.GetSubject() {
			q.AddUsage(keyspace.ChooseBucket(floor, floor), isIndirect, 0, g.QuotaBytes+int64(len(reason)))
		}
	})
	if g.MemberOf == "" || g.Issuer == e.Caller.GetSubject() || e.IsAuthorized(access.ExceedQuota, access.Cluster) {
		return quotas, refusal
	}
	// A group's administrator renews a membership that another caller added.
	own := e.Quotas.GetQuota(e.Caller.GetSubject())
	own.AddUsage(keyspace.ChooseBucket(floor, floor), false, 0, int64(g.SizeVT()+len(reason)))
	return append(quotas, own), e.Summary.CheckQuota(own.ToProto(e.Summary), false)
}

// changeUsages applies change to each quota that g is charged to. Only the issuer of g is refused if that exceeds one.
func changeUsages(e *execution.Context, g entity.Grant, change func(q tables.Quota, isIndirect bool)) ([]tables.Quota, *apierror.Error) {
	quotas := e.Quotas.ListChargedQuotas(g)
	for _, q := range quotas {
		change(q, q.Subject != g.Issuer)
		quota := q.ToProto(e.Summary)
		e.Quotas.RecordQuotaUtilization(quota)
		if refusal := e.Summary.CheckQuota(quota, q.Subject != g.Issuer); refusal != nil && g.Issuer == e.Caller.GetSubject() {
			return nil, refusal
		}
	}
	return quotas, nil
}
