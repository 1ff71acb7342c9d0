package tables

import (
	"cmp"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// A quota bounds the delegations and memberships that a subject without the admin role keeps in the state.
// Its usage is stored by bucket, so the floor alone releases what has expired. journal/decisions/state-bounds.md has the alternatives.
const (
	defaultQuotaCount = 250_000
	defaultQuotaBytes = 64 << 20
	// provisionerQuotaFactor multiplies the default of a provisioner, which issues the memberships of a whole organization.
	provisionerQuotaFactor = 4
	// indirectQuotaFactor exceeds 1, so that one subject cannot exhaust the quota of the subject that delegated to it.
	indirectQuotaFactor = 4
	// While the cluster has spare capacity, the built-in quota exempts up to maxExemptBytes of each record that ends within
	// maxExemptLifetime. That is an hour, and a minute for the caller's clock. journal/decisions/churn.md has the alternatives.
	maxExemptLifetime = time.Hour + time.Minute
	maxExemptBytes    = 1024
	// PeakLifetime is how long a utilization counts as the peak if its subject is not charged again.
	PeakLifetime = 10 * time.Minute
)

func newQuotaKey(subject string) []byte { return append([]byte{keyspace.PrefixQuota}, subject...) }

// GetPeakQuotaUtilization returns the highest utilization among the subjects that were charged or refused recently.
func (s *Summary) GetPeakQuotaUtilization() float64 {
	if s.Floor.Sub(model.Time(s.quotaPeak.GetFloorUnixNanos())).Abs() > PeakLifetime {
		return 0
	}
	return s.quotaPeak.GetUtilization()
}

// GetDefaultQuota returns the limit of a subject that has no limit of its own and is not a provisioner.
func (s *Summary) GetDefaultQuota() *pb.QuotaAmount {
	return OverrideLimit(&pb.QuotaAmount{GrantCount: defaultQuotaCount, SizeBytes: defaultQuotaBytes}, s.defaultQuota)
}

func (s *Summary) getDefaultQuotaOf(subject string) *pb.QuotaAmount {
	limit := s.GetDefaultQuota()
	if s.HasRule(migration.ProvisionersHaveLargerQuota) &&
		s.Access.IsAuthorized(&wire.Caller{Subject: subject}, access.UseLargerQuota, access.Cluster) {
		limit.GrantCount *= provisionerQuotaFactor
		limit.SizeBytes *= provisionerQuotaFactor
	}
	return limit
}

// OverrideLimit returns base with the nonzero fields of override.
func OverrideLimit(base, override *pb.QuotaAmount) *pb.QuotaAmount {
	return &pb.QuotaAmount{
		GrantCount: cmp.Or(override.GetGrantCount(), base.GetGrantCount()), SizeBytes: cmp.Or(override.GetSizeBytes(), base.GetSizeBytes()),
	}
}

// getLastReleasedBucket returns the highest bucket in which no grant exists any more.
func (s *Summary) getLastReleasedBucket() keyspace.Bucket {
	return keyspace.GetLastEndedBucket(s.Floor.Add(-model.RetryWindow))
}

// Quota is one subject's quota as of a summary.
type Quota struct {
	Subject string
	*wire.StoredQuota
}

func newStoredQuota(summary *Summary, subject string, stored *wire.StoredQuota) Quota {
	released := summary.getLastReleasedBucket()
	stored.Usages = slices.DeleteFunc(stored.Usages, func(usage *wire.StoredQuotaUsage) bool {
		return keyspace.Bucket(usage.Bucket) <= released || usage.SizeBytes <= 0
	})
	return Quota{subject, stored}
}

// IsEmpty reports whether q equals the quota of a subject for which none is stored.
func (q Quota) IsEmpty() bool { return len(q.Usages) == 0 && q.Limit == nil }

// AddUsage changes q in memory. The usage is released with bucket b.
func (q Quota) AddUsage(b keyspace.Bucket, isIndirect bool, grantCount, sizeBytes int64) {
	position := slices.IndexFunc(q.Usages,
		func(u *wire.StoredQuotaUsage) bool { return keyspace.Bucket(u.Bucket) == b && u.Indirect == isIndirect })
	if position < 0 {
		position = len(q.Usages)
		q.Usages = append(q.Usages, &wire.StoredQuotaUsage{Bucket: uint64(b), Indirect: isIndirect})
	}
	q.Usages[position].GrantCount += grantCount
	q.Usages[position].SizeBytes += sizeBytes
}

// ToProto returns the totals of q, and the limit that applies as of summary.
func (q Quota) ToProto(summary *Summary) *pb.Quota {
	limit := OverrideLimit(summary.getDefaultQuotaOf(q.Subject), q.Limit)
	direct, indirect, exempt := &pb.QuotaAmount{}, &pb.QuotaAmount{}, &pb.QuotaAmount{}
	var lastExemptBucket keyspace.Bucket
	if summary.capacity == wire.Capacity_CAPACITY_SPARE && q.Limit == nil && summary.defaultQuota == nil {
		lastExemptBucket = keyspace.ChooseBucket(summary.Floor, summary.Floor.Add(maxExemptLifetime))
	}
	for _, usage := range q.Usages {
		total := direct
		if usage.Indirect {
			total = indirect
		}
		grantCount, sizeBytes := uint64(max(usage.GrantCount, 0)), uint64(usage.SizeBytes)
		if keyspace.Bucket(usage.Bucket) <= lastExemptBucket {
			exemptBytes := min(sizeBytes, grantCount*maxExemptBytes)
			if !usage.Indirect {
				exempt.GrantCount += grantCount
				exempt.SizeBytes += exemptBytes
			}
			grantCount, sizeBytes = 0, sizeBytes-exemptBytes
		}
		total.GrantCount += grantCount
		total.SizeBytes += sizeBytes
	}
	return &pb.Quota{
		Subject: q.Subject, Limit: limit, HasOwnLimit: q.Limit != nil, Usage: direct, IndirectUsage: indirect, ExemptUsage: exempt,
		Utilization: max(computeUtilization(direct, limit), computeUtilization(indirect, limit)/indirectQuotaFactor),
	}
}

func computeUtilization(usage, limit *pb.QuotaAmount) float64 {
	return max(float64(usage.GrantCount)/float64(limit.GrantCount), float64(usage.SizeBytes)/float64(limit.SizeBytes))
}

// CheckQuota compares only the usage that has grown, so what others delegate never stops a subject itself.
func (s *Summary) CheckQuota(quota *pb.Quota, isIndirect bool) *apierror.Error {
	usage := quota.Usage
	factor := uint64(1)
	description := "the delegations and memberships issued by"
	if isIndirect {
		usage = quota.IndirectUsage
		factor = indirectQuotaFactor
		description = "the grants delegated onward from the delegations of"
	}
	maxCount, maxBytes := factor*quota.Limit.GrantCount, factor*quota.Limit.SizeBytes
	if usage.GrantCount <= maxCount && usage.SizeBytes <= maxBytes {
		return nil
	}
	refusal := apierror.New(apierror.QuotaExceeded, "%s %s would be %d with %d bytes, and the quota is %d with %d bytes",
		description, model.Quote(quota.Subject), usage.GrantCount, usage.SizeBytes, maxCount, maxBytes)
	if s.capacity == wire.Capacity_CAPACITY_SCARCE && !quota.HasOwnLimit && s.defaultQuota == nil {
		refusal.Message += "; short-lived ones count too, because the voters have little spare disk space or memory"
	}
	return refusal
}

// QuotaTable reads quotas.
type QuotaTable struct{ view *View }

// GetQuota omits the usage that the floor has released.
func (t QuotaTable) GetQuota(subject string) Quota {
	stored := &wire.StoredQuota{}
	t.view.getValue(newQuotaKey(subject), stored)
	return newStoredQuota(t.view.Summary, subject, stored)
}

// ListChargedQuotas returns the quota of the issuer of g, and then those for which g is indirect usage.
func (t QuotaTable) ListChargedQuotas(g entity.Grant) (quotas []Quota) {
	if g.QuotaBytes == 0 {
		return nil
	}
	for _, subject := range slices.Concat([]string{g.Issuer}, g.IndirectIssuers) {
		quotas = append(quotas, t.GetQuota(subject))
	}
	return quotas
}

// QuotaWriter changes quotas.
type QuotaWriter struct {
	QuotaTable
	transaction *Transaction
}

// SetCapacity records the capacity of the current entry.
func (w QuotaWriter) SetCapacity(capacity wire.Capacity) { w.transaction.Summary.capacity = capacity }

// releaseQuotas follows the removal of g before its expiry.
func (w QuotaWriter) releaseQuotas(g entity.Grant) {
	for _, q := range w.ListChargedQuotas(g) {
		q.AddUsage(keyspace.Bucket(g.Bucket), q.Subject != g.Issuer, -1, -g.QuotaBytes)
		w.transaction.putValue(newQuotaKey(q.Subject), q.StoredQuota)
	}
}

// PutQuotas stores each of quotas.
func (w QuotaWriter) PutQuotas(quotas []Quota) {
	for _, q := range quotas {
		w.transaction.putValue(newQuotaKey(q.Subject), q.StoredQuota)
	}
}

// deleteEmptyQuotas examines up to budget quotas from the key of subject on, and returns the
// subject to continue with. It changes no result, because an absent quota is empty.
func (s sweeper) deleteEmptyQuotas(subject string, budget int) (nextSubject string) {
	return s.Quotas.ScanQuotas(subject, budget, func(q Quota) {
		if q.IsEmpty() {
			s.deleteKey(newQuotaKey(q.Subject))
		}
	})
}

// ScanQuotas visits up to limit quotas from that of firstSubject on. It returns the next subject, or "" after the last.
func (t QuotaTable) ScanQuotas(firstSubject string, limit int, visit func(Quota)) (nextSubject string) {
	t.view.scanRange(newQuotaKey(firstSubject), []byte{keyspace.PrefixQuota + 1}, func(key, value []byte) bool {
		limit--
		if limit < 0 {
			nextSubject = string(key[1:])
		} else if stored := (&wire.StoredQuota{}); t.view.decodeValue(key, value, stored) {
			visit(newStoredQuota(t.view.Summary, string(key[1:]), stored))
		}
		return limit >= 0
	})
	return nextSubject
}

// RecordQuotaUtilization updates the peak utilization with a quota that was just charged or refused.
func (w QuotaWriter) RecordQuotaUtilization(quota *pb.Quota) {
	if s := w.transaction.Summary; quota.Utilization >= s.GetPeakQuotaUtilization() || quota.Subject == s.quotaPeak.GetSubject() {
		s.quotaPeak = &wire.StoredQuotaPeak{Subject: quota.Subject, Utilization: quota.Utilization, FloorUnixNanos: int64(s.Floor)}
	}
}

// UpdateQuotaLimit replaces the limit of subject, or the default limit if subject is empty. A nil limit is no override.
func (w QuotaWriter) UpdateQuotaLimit(subject string, getNewLimit func(previous *pb.QuotaAmount) *pb.QuotaAmount) {
	t := w.transaction
	if subject == "" {
		t.Summary.defaultQuota = getNewLimit(t.Summary.defaultQuota)
	} else {
		q := w.GetQuota(subject)
		q.Limit = getNewLimit(q.Limit)
		t.putValue(newQuotaKey(subject), q.StoredQuota)
	}
	t.Summary.quotaPeak = nil
}
