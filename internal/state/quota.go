package state

import (
	"cmp"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// A quota bounds the delegations and memberships that a subject without the admin role keeps in the state.
// Its usage is stored by bucket, so the floor alone releases what has expired. journal/state-bounds.md has the alternatives.
const (
	defaultQuotaCount = 250_000
	defaultQuotaBytes = 64 << 20
	// provisionerQuotaFactor multiplies the default of a provisioner, which issues the memberships of a whole organization.
	provisionerQuotaFactor = 4
	// indirectQuotaFactor exceeds 1, so that one subject cannot exhaust the quota of the subject that delegated to it.
	indirectQuotaFactor = 4
	// actionOverheadBytes is charged for each action's entry in the check index.
	actionOverheadBytes = 32
	// peakLifetime is how long a utilization counts as the peak if its subject is not charged again.
	peakLifetime = 10 * time.Minute
)

func newQuotaKey(subject string) []byte { return append([]byte{prefixQuota}, subject...) }

// GetPeakQuotaUtilization returns the highest utilization among the subjects that were charged or refused recently.
func (s *Summary) GetPeakQuotaUtilization() float64 {
	if s.Floor.Sub(model.Time(s.quotaPeak.GetFloorUnixNanos())).Abs() > peakLifetime {
		return 0
	}
	return s.quotaPeak.GetUtilization()
}

func (s *Summary) getDefaultQuota() *pb.QuotaAmount {
	return overrideLimit(&pb.QuotaAmount{GrantCount: defaultQuotaCount, SizeBytes: defaultQuotaBytes}, s.defaultQuota)
}

func (s *Summary) getDefaultQuotaOf(subject string) *pb.QuotaAmount {
	limit := s.getDefaultQuota()
	if s.GetClusterFormat() >= Format3 && s.Access.HasRole(&wire.Caller{Subject: subject}, access.RoleProvisioner) {
		limit.GrantCount *= provisionerQuotaFactor
		limit.SizeBytes *= provisionerQuotaFactor
	}
	return limit
}

// overrideLimit returns base with the nonzero fields of override.
func overrideLimit(base, override *pb.QuotaAmount) *pb.QuotaAmount {
	return &pb.QuotaAmount{
		GrantCount: cmp.Or(override.GetGrantCount(), base.GetGrantCount()), SizeBytes: cmp.Or(override.GetSizeBytes(), base.GetSizeBytes()),
	}
}

// getLastReleasedBucket returns the highest bucket in which no grant exists any more.
func (s *Summary) getLastReleasedBucket() bucket {
	return getLastEndedBucket(s.Floor.Add(-model.RetryWindow))
}

// storedQuota is one subject's quota as of a summary.
type storedQuota struct {
	subject string
	*wire.StoredQuota
}

func newStoredQuota(summary *Summary, subject string, stored *wire.StoredQuota) storedQuota {
	released := summary.getLastReleasedBucket()
	stored.Usages = slices.DeleteFunc(stored.Usages, func(usage *wire.StoredQuotaUsage) bool {
		return bucket(usage.Bucket) <= released || usage.SizeBytes <= 0
	})
	return storedQuota{subject, stored}
}

func (q storedQuota) isEmpty() bool { return len(q.Usages) == 0 && q.Limit == nil }

func (q storedQuota) addUsage(b bucket, isIndirect bool, grantCount, sizeBytes int64) {
	position := slices.IndexFunc(q.Usages, func(u *wire.StoredQuotaUsage) bool { return bucket(u.Bucket) == b && u.Indirect == isIndirect })
	if position < 0 {
		position, q.Usages = len(q.Usages), append(q.Usages, &wire.StoredQuotaUsage{Bucket: uint64(b), Indirect: isIndirect})
	}
	q.Usages[position].GrantCount += grantCount
	q.Usages[position].SizeBytes += sizeBytes
}

func (q storedQuota) toProto(summary *Summary) *pb.Quota {
	limit := overrideLimit(summary.getDefaultQuotaOf(q.subject), q.Limit)
	direct, indirect := &pb.QuotaAmount{}, &pb.QuotaAmount{}
	for _, usage := range q.Usages {
		total := direct
		if usage.Indirect {
			total = indirect
		}
		total.GrantCount += uint64(max(usage.GrantCount, 0))
		total.SizeBytes += uint64(usage.SizeBytes)
	}
	return &pb.Quota{
		Subject: q.subject, Limit: limit, HasOwnLimit: q.Limit != nil, Usage: direct, IndirectUsage: indirect,
		Utilization: max(computeUtilization(direct, limit), computeUtilization(indirect, limit)/indirectQuotaFactor),
	}
}

func computeUtilization(usage, limit *pb.QuotaAmount) float64 {
	return max(float64(usage.GrantCount)/float64(limit.GrantCount), float64(usage.SizeBytes)/float64(limit.SizeBytes))
}

// checkQuota compares only the usage that has grown, so what others delegate never stops a subject itself.
func checkQuota(quota *pb.Quota, isIndirect bool) *apierror.Error {
	usage, factor, description := quota.Usage, uint64(1), "the delegations and memberships issued by"
	if isIndirect {
		usage, factor, description = quota.IndirectUsage, indirectQuotaFactor, "the grants delegated onward from the delegations of"
	}
	maxCount, maxBytes := factor*quota.Limit.GrantCount, factor*quota.Limit.SizeBytes
	if usage.GrantCount <= maxCount && usage.SizeBytes <= maxBytes {
		return nil
	}
	return apierror.New(apierror.QuotaExceeded, "%s %s would be %d with %d bytes, and the quota is %d with %d bytes",
		description, model.Quote(quota.Subject), usage.GrantCount, usage.SizeBytes, maxCount, maxBytes)
}

// quotaTable reads quotas.
type quotaTable struct{ *storeReader }

func (t quotaTable) getQuota(subject string) storedQuota {
	stored := &wire.StoredQuota{}
	t.getValue(newQuotaKey(subject), stored)
	return newStoredQuota(t.summary, subject, stored)
}

// listChargedQuotas returns the quota of the issuer of g, and then those for which g is indirect usage.
func (t quotaTable) listChargedQuotas(g storedGrant) (quotas []storedQuota) {
	if g.QuotaBytes == 0 {
		return nil
	}
	for _, subject := range slices.Concat([]string{g.Issuer}, g.IndirectIssuers) {
		quotas = append(quotas, t.getQuota(subject))
	}
	return quotas
}

// releaseQuotas follows the removal of g before its expiry.
func (t *transaction) releaseQuotas(g storedGrant) {
	for _, q := range t.quotas.listChargedQuotas(g) {
		q.addUsage(bucket(g.Bucket), q.subject != g.Issuer, -1, -g.QuotaBytes)
		t.putValue(newQuotaKey(q.subject), q.StoredQuota)
	}
}

func (t *transaction) putQuotas(quotas []storedQuota) {
	for _, q := range quotas {
		t.putValue(newQuotaKey(q.subject), q.StoredQuota)
	}
}

// quotaCharger computes the quotas after the current write, which passes them to putQuotas if it succeeds.
type quotaCharger struct{ *execution }

// chargeRecord charges a new delegation or membership, and notes in it whom and how much. parent is nil for a membership.
func (w quotaCharger) chargeRecord(created storedGrant, parent *wire.StoredGrant) ([]storedQuota, *apierror.Error) {
	if !w.hasFormat2() || w.summary.Access.HasRole(w.caller, access.RoleAdmin) {
		return nil, nil
	}
	if parent.GetQuotaBytes() > 0 {
		issuers := slices.Concat(parent.IndirectIssuers, []string{parent.Issuer})
		created.IndirectIssuers = slices.DeleteFunc(issuers, func(issuer string) bool { return issuer == created.Issuer })
	}
	created.QuotaBytes = int64(created.SizeVT() + actionOverheadBytes*len(created.Actions))
	return w.changeUsages(created, func(q storedQuota, isIndirect bool) {
		q.addUsage(chooseBucket(w.summary.Floor, created.getValidity().expiresAt), isIndirect, 1, created.QuotaBytes)
	})
}

// checkQuotaHeadroom precedes up to recordCount calls of chargeWithoutLimit for the caller. It does not anticipate their size.
func (e *execution) checkQuotaHeadroom(recordCount int) *apierror.Error {
	if recordCount == 0 || e.summary.Access.HasRole(e.caller, access.RoleAdmin) {
		return nil
	}
	quota := e.quotas.getQuota(e.caller.GetSubject()).toProto(e.summary)
	quota.Usage.GrantCount += uint64(recordCount)
	return checkQuota(quota, false)
}

// chargeWithoutLimit charges a new membership to its issuer, in a write that can no longer be refused.
func (t *transaction) chargeWithoutLimit(created storedGrant) {
	created.QuotaBytes = int64(created.SizeVT())
	q := t.quotas.getQuota(created.Issuer)
	q.addUsage(chooseBucket(t.summary.Floor, created.getValidity().expiresAt), false, 1, created.QuotaBytes)
	t.putQuotas([]storedQuota{q})
}

// chargeRenewal moves the charge of g to the bucket of expiresAt. A renewal's outcome holds a copy
// of g for the retry window, so the caller is charged the size again for that time, unless a role permits the renewal.
func (w quotaCharger) chargeRenewal(g storedGrant, expiresAt model.Time, reason string) ([]storedQuota, *apierror.Error) {
	floor := w.summary.Floor
	quotas, refusal := w.changeUsages(g, func(q storedQuota, isIndirect bool) {
		q.addUsage(bucket(g.Bucket), isIndirect, -1, -g.QuotaBytes)
		q.addUsage(chooseBucket(floor, expiresAt), isIndirect, 1, g.QuotaBytes)
		if g.Issuer == w.caller.GetSubject() {
			q.addUsage(chooseBucket(floor, floor), isIndirect, 0, g.QuotaBytes+int64(len(reason)))
		}
	})
	if g.MemberOf == "" || g.Issuer == w.caller.GetSubject() || w.summary.Access.HasRole(w.caller, access.RoleAdmin) {
		return quotas, refusal
	}
	// A group's administrator renews a membership that another caller added.
	own := w.quotas.getQuota(w.caller.GetSubject())
	own.addUsage(chooseBucket(floor, floor), false, 0, int64(g.SizeVT()+len(reason)))
	return append(quotas, own), checkQuota(own.toProto(w.summary), false)
}

// changeUsages applies change to each quota that g is charged to. Only the issuer of g is refused if that exceeds one.
func (w quotaCharger) changeUsages(g storedGrant, change func(q storedQuota, isIndirect bool)) ([]storedQuota, *apierror.Error) {
	quotas := w.quotas.listChargedQuotas(g)
	for _, q := range quotas {
		change(q, q.subject != g.Issuer)
		quota := q.toProto(w.summary)
		if quota.Utilization >= w.summary.GetPeakQuotaUtilization() || q.subject == w.summary.quotaPeak.GetSubject() {
			w.summary.quotaPeak = &wire.StoredQuotaPeak{Subject: q.subject, Utilization: quota.Utilization, FloorUnixNanos: int64(w.summary.Floor)}
		}
		if refusal := checkQuota(quota, q.subject != g.Issuer); refusal != nil && g.Issuer == w.caller.GetSubject() {
			return nil, refusal
		}
	}
	return quotas, nil
}

// deleteEmptyQuotas examines up to budget quotas from the key of subject on, and returns the
// subject to continue with. It changes no result, because an absent quota is empty.
func (s sweeper) deleteEmptyQuotas(subject string, budget int) (nextSubject string) {
	return s.quotas.scanQuotas(subject, budget, func(q storedQuota) {
		if q.isEmpty() {
			s.deleteKey(newQuotaKey(q.subject))
		}
	})
}

// scanQuotas visits up to limit quotas from that of firstSubject on. It returns the next subject, or "" after the last.
func (t quotaTable) scanQuotas(firstSubject string, limit int, visit func(storedQuota)) (nextSubject string) {
	t.scanRange(newQuotaKey(firstSubject), []byte{prefixQuota + 1}, func(key, value []byte) bool {
		if limit--; limit < 0 {
			nextSubject = string(key[1:])
		} else if stored := (&wire.StoredQuota{}); t.decodeValue(key, value, stored) {
			visit(newStoredQuota(t.summary, string(key[1:]), stored))
		}
		return limit >= 0
	})
	return nextSubject
}
