package tables

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// These bound the recorded spellings of one subject, and so the writes that derive from an offboarding.
// Delegations have a lower limit, so that they cannot displace the spelling of a root grant or a request.
const (
	maxSpellingCount          = 8
	maxDelegatedSpellingCount = 4
	maxPolicySpellingCount    = 8
)

// With the rule EverySpellingIsRecorded these limits apply instead, and refuse the write. One issuer can add maxSpellingCount spellings,
// so that it cannot use up those of the others.
const (
	maxTotalSpellingCount          = 128
	maxTotalDelegatedSpellingCount = 64
	maxRoleSpellingCount           = 64
)

// CheckSpelling refuses a grant, membership or request of issuer for a further letter case of subject beyond a limit.
// The lowercase spelling and that of a SCIM user are never refused.
func (w SpellingWriter) CheckSpelling(subject, issuer string, isDelegation bool) *apierror.Error {
	t, lowercase := w.transaction, model.LowercaseASCII(subject)
	if lowercase == subject || !t.HasRule(migration.EverySpellingIsRecorded) {
		return nil
	}
	spellings, issuedCount := t.getSpellings(keyspace.NewListing(keyspace.ListingOfSpellings, lowercase)).Spellings, 0
	for _, spelling := range spellings {
		if spelling.Subject == subject {
			return nil
		}
		if spelling.Issuer == issuer {
			issuedCount++
		}
	}
	maxCount := maxTotalSpellingCount
	if isDelegation {
		maxCount = maxTotalDelegatedSpellingCount
	}
	if issuedCount < maxSpellingCount && len(spellings) < maxCount ||
		t.GetUserTable().GetEntry(pb.DirectoryEntry_TARGET, subject).Revision != 0 {
		return nil
	}
	return apierror.NewForField(apierror.LimitExceeded, "subject",
		"%s differs only in letter case from %d subjects with access, %d of them from this caller; the limits are %d and %d",
		model.Quote(subject), len(spellings), issuedCount, maxCount, maxSpellingCount)
}

// CheckRoleSpelling refuses the first role of subject if too many of its other letter cases have one.
func (w SpellingWriter) CheckRoleSpelling(subject string) *apierror.Error {
	lowercase := model.LowercaseASCII(subject)
	if lowercase == subject || !w.transaction.HasRule(migration.EverySpellingIsRecorded) {
		return nil
	}
	if holders := w.listRoleSpellings(lowercase); len(holders) >= maxRoleSpellingCount && !slices.Contains(holders, subject) {
		return apierror.NewForField(apierror.LimitExceeded, "subject",
			"%s differs only in letter case from %d subjects with a role, which is the limit", model.Quote(subject), len(holders))
	}
	return nil
}

func (w SpellingWriter) listRoleSpellings(lowercase string) []string {
	policy := w.transaction.Summary.Access
	return slices.DeleteFunc(slices.Clone(policy.ListKnownSpellings(lowercase)), func(subject string) bool {
		return len(policy.ListBindings(subject)) == 0
	})
}

// listPolicySpellings returns the spellings of lowercase with a role or a suspension.
func (w SpellingWriter) listPolicySpellings(lowercase string) []string {
	known := w.transaction.Summary.Access.ListKnownSpellings(lowercase)
	if !w.transaction.HasRule(migration.EverySpellingIsRecorded) {
		return known[:min(len(known), maxPolicySpellingCount)]
	}
	// Suspended spellings hold nothing, and must not displace one with a role. Only roles from before Format6 can exceed their limit.
	holders := w.listRoleSpellings(lowercase)
	return slices.Concat(holders[:min(len(holders), maxRoleSpellingCount)], known[:min(len(known), maxRoleSpellingCount)])
}

func newSpellingsKey(l keyspace.Listing) []byte {
	return append([]byte{keyspace.PrefixSpellings}, l[1:]...)
}

func (v *View) getSpellings(l keyspace.Listing) *wire.StoredSpellings {
	stored := &wire.StoredSpellings{}
	v.getValue(newSpellingsKey(l), stored)
	stored.Spellings = slices.DeleteFunc(stored.Spellings, func(spelling *wire.StoredSpellings_Spelling) bool {
		return keyspace.Bucket(spelling.Bucket) <= v.Summary.getLastReleasedBucket()
	})
	return stored
}

// SpellingWriter records the spellings of a subject that differ only in letter case.
type SpellingWriter struct{ transaction *Transaction }

// recordSpelling lets ListCaseVariants find subject for as long as the bucket b is retained.
func (w SpellingWriter) recordSpelling(subject, issuer string, b keyspace.Bucket, maxCount int) {
	t := w.transaction
	lowercase := model.LowercaseASCII(subject)
	if _, isGroup := model.ParseGroupKey(subject); isGroup || lowercase == subject || !t.HasRule(migration.OffboardingIgnoresCase) {
		return
	}
	l := keyspace.NewListing(keyspace.ListingOfSpellings, lowercase)
	stored := t.getSpellings(l)
	index := slices.IndexFunc(stored.Spellings, func(spelling *wire.StoredSpellings_Spelling) bool { return spelling.Subject == subject })
	switch {
	case index < 0 && t.HasRule(migration.EverySpellingIsRecorded):
		stored.Spellings = append(stored.Spellings, &wire.StoredSpellings_Spelling{Subject: subject, Bucket: uint64(b), Issuer: issuer})
	case index < 0 && len(stored.Spellings) < maxCount:
		stored.Spellings = append(stored.Spellings, &wire.StoredSpellings_Spelling{Subject: subject, Bucket: uint64(b)})
	case index >= 0 && stored.Spellings[index].Bucket < uint64(b):
		stored.Spellings[index].Bucket = uint64(b)
	default:
		return
	}
	t.putKey(newListingKey(b, l, model.ID{}))
	t.putValue(newSpellingsKey(l), stored)
}

func (w SpellingWriter) recordGranteeSpelling(g entity.Grant, b keyspace.Bucket) {
	if isDelegation := len(g.ParentKey) > 0 && len(g.RequestKey) == 0; isDelegation {
		w.recordSpelling(g.Subject, g.Issuer, b, maxDelegatedSpellingCount)
	} else {
		w.recordSpelling(g.Subject, g.Issuer, b, maxSpellingCount)
	}
}

func (s sweeper) deleteEndedSpellings(l keyspace.Listing) {
	if len(s.getSpellings(l).Spellings) == 0 {
		s.deleteKey(newSpellingsKey(l))
	}
}

// ListCaseVariants returns, in order, the other subjects with the same lowercase form that can have a grant, request, role or suspension.
func (w SpellingWriter) ListCaseVariants(subject string) []string {
	lowercase := model.LowercaseASCII(subject)
	variants := append([]string{lowercase}, w.listPolicySpellings(lowercase)...)
	for _, spelling := range w.transaction.getSpellings(keyspace.NewListing(keyspace.ListingOfSpellings, lowercase)).Spellings {
		variants = append(variants, spelling.Subject)
	}
	variants = append(variants, w.listEarlierSpellings(subject, variants)...)
	return slices.DeleteFunc(entity.SortDistinct(variants), func(variant string) bool {
		return variant == subject || model.LowercaseASCII(variant) != lowercase
	})
}

// listEarlierSpellings returns the other spellings of subject, except known, that hold a live grant or membership
// from before the format that records each spelling: Format4, or Format6 with the rule EverySpellingIsRecorded.
func (w SpellingWriter) listEarlierSpellings(subject string, known []string) (spellings []string) {
	t := w.transaction
	upgradeIndex, maxCount := t.Summary.format4Index, maxSpellingCount
	if t.HasRule(migration.EverySpellingIsRecorded) {
		upgradeIndex, maxCount = t.Summary.format6Index, maxTotalSpellingCount
	}
	if upgradeIndex == 0 {
		return nil
	}
	for _, candidate := range t.database.listCandidateSpellings(model.LowercaseASCII(subject), upgradeIndex) {
		if candidate == subject || slices.Contains(known, candidate) || len(spellings) == maxCount {
			continue
		}
		if slices.ContainsFunc(t.ListUnexpiredIDs(keyspace.NewListing(keyspace.ListingBySubject, candidate)), func(id model.ID) bool {
			if id.GetIndex() >= upgradeIndex || t.Grants.GetRevokedIndex(id) != 0 {
				return false
			}
			g, exists := t.Grants.FindRecord(id)
			return exists && g.Subject == candidate && g.GetValidity().ExpiresAt > t.Summary.Floor
		}) {
			spellings = append(spellings, candidate)
		}
	}
	return spellings
}

// listCandidateSpellings returns, in order, a superset of the spellings of lowercase that hold a live record from before upgradeIndex.
// It differs between replicas. No such record is added later, so only the first call with upgradeIndex searches the check index.
func (d *Database) listCandidateSpellings(lowercase string, upgradeIndex uint64) []string {
	if d.candidateSpellings == nil || d.candidateUpgradeIndex != upgradeIndex {
		d.candidateSpellings, d.candidateUpgradeIndex = map[string][]string{}, upgradeIndex
		for _, name := range d.index.ListNamesWithUppercase() {
			key := model.LowercaseASCII(name)
			d.candidateSpellings[key] = append(d.candidateSpellings[key], name)
		}
	}
	slices.Sort(d.candidateSpellings[lowercase])
	return d.candidateSpellings[lowercase]
}

// isBeforeUpgradeAndOffboarding reports whether q precedes Format4, and all spellings of its requester have since been offboarded.
// The spelling of such a request is not recorded, so the offboarding may not have found it.
func (v *View) isBeforeUpgradeAndOffboarding(q entity.Request) bool {
	return q.ID.GetIndex() < v.Summary.format4Index && v.getStoredReinstatements(access.GetAnyCaseKey(q.Requester)) > 0
}

// RefuseCaseVariants extends the suspension of subject to the credentials of all subjects with the same lowercase form.
func (w SpellingWriter) RefuseCaseVariants(subject string) {
	if w.transaction.HasRule(migration.ImportBlocksCoverReusedNames) {
		w.transaction.Imports.BlockImports(access.GetAnyCaseKey(subject))
	}
	if w.transaction.Summary.Access.FindSuspendedSpelling(subject) != subject {
		w.AdmitCaseVariants(subject)
		w.setSuspensionIgnoresCase(subject, true)
		w.transaction.Requests.countReinstatement(access.GetAnyCaseKey(subject))
	}
}

// AdmitCaseVariants undoes RefuseCaseVariants for any spelling of subject.
func (w SpellingWriter) AdmitCaseVariants(subject string) {
	if suspended := w.transaction.Summary.Access.FindSuspendedSpelling(subject); suspended != "" {
		w.setSuspensionIgnoresCase(suspended, false)
	}
}

func (w SpellingWriter) setSuspensionIgnoresCase(subject string, ignoresCase bool) {
	t := w.transaction
	suspension := t.GetSuspension(subject)
	suspension.IgnoresCase = ignoresCase
	t.putValue(newSuspensionKey(subject), suspension)
	t.Policy.changeSuspension(subject, func(policy *access.Policy) { policy.SetSuspensionIgnoresCase(subject, ignoresCase) })
}
