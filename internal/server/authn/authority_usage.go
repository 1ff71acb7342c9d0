package authn

import (
	"bytes"
	"crypto/x509"
	"encoding/hex"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// authorityUsage samples the calls that rely on one authority, so that an operator
// can tell whether its removal would refuse a caller. Only the first call after
// each endSample writes to it or reads a clock.
type authorityUsage struct {
	isSampled atomic.Bool
	last      atomic.Pointer[usageSample]
}

type usageSample struct {
	subject string
	time    time.Time
}

func newAuthorityUsage() *authorityUsage {
	usage := &authorityUsage{}
	usage.last.Store(&usageSample{time: time.Now()})
	return usage
}

func (u *authorityUsage) recordCall(caller *wire.Caller) {
	if !u.isSampled.Load() {
		u.isSampled.Store(true)
		u.last.Store(&usageSample{caller.GetSubject(), time.Now()})
	}
}

// endSample makes the next call of each authority its last caller.
func (a *authorities) endSample() {
	for _, usage := range a.usages {
		usage.isSampled.Store(false)
	}
}

// findUsage returns nil if a is nil or lacks certificate.
func (a *authorities) findUsage(certificate *x509.Certificate) *authorityUsage {
	if a != nil {
		if index := slices.IndexFunc(a.certificates, certificate.Equal); index >= 0 {
			return a.usages[index]
		}
	}
	return nil
}

// AuthorityUsage is the last sampled call that relied on an authority.
type AuthorityUsage struct {
	Fingerprint, Subject string
	Age                  time.Duration
}

// ListAuthorityUsages omits the authorities that no call has used.
func (t *TrustStore) ListAuthorityUsages() (usages []AuthorityUsage) {
	current := t.authorities.Load()
	for index, certificate := range current.certificates {
		if last := current.usages[index].last.Load(); last.subject != "" {
			usages = append(usages, AuthorityUsage{pki.GetFingerprint(certificate), last.subject, time.Since(last.time)})
		}
	}
	return usages
}

// MergeAuthorityUsages records the calls that another process has served.
func (t *TrustStore) MergeAuthorityUsages(usages []AuthorityUsage) {
	current := t.authorities.Load()
	for _, usage := range usages {
		sample := &usageSample{usage.Subject, time.Now().Add(-usage.Age)}
		index := slices.IndexFunc(current.certificates, func(c *x509.Certificate) bool { return pki.GetFingerprint(c) == usage.Fingerprint })
		if index >= 0 && sample.time.After(current.usages[index].last.Load().time) {
			current.usages[index].last.Store(sample)
		}
	}
}

// ListAuthorities omits the last callers unless caller is an admin.
func (t *TrustStore) ListAuthorities(policy *access.Policy, caller *wire.Caller) (statuses []*pb.AuthorityStatus) {
	current := t.authorities.Load()
	for index, certificate := range current.certificates {
		last, keyFingerprint := current.usages[index].last.Load(), pki.GetKeyFingerprint(certificate)
		status := &pb.AuthorityStatus{
			Fingerprint: pki.GetFingerprint(certificate), ExpiresAt: timestamppb.New(certificate.NotAfter),
			IssuedServerCertificate: isIssuerOf(certificate, current.serverChain),
			KeyFingerprint:          hex.EncodeToString(keyFingerprint), Retired: current.isRetired(policy, index),
			Subjects: current.trusted[index].Subjects, Groups: current.trusted[index].Groups,
			IdleDuration: durationpb.New(time.Since(last.time)), Certificate: certificate.Raw,
		}
		if policy.IsAuthorized(caller, access.ReadLastCaller, access.Cluster) {
			status.LastCaller = last.subject
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// ListIssuers returns the authorities that may name subject, and that neither policy nor record refuses.
func (t *TrustStore) ListIssuers(policy *access.Policy, record *pb.TrustRecord, subject string) (certificates []*x509.Certificate) {
	current := t.authorities.Load()
	for index, authority := range current.trusted {
		ancestors := current.ancestorKeys[index]
		issued := &wire.Caller{
			IssuerKeyFingerprints: append(
				[][]byte{pki.GetKeyFingerprint(authority.Certificate)},
				ancestors...),
			AncestorCount: uint32(len(ancestors)),
		}
		if authority.Subjects.MatchesName(subject) && !current.isRetired(policy, index) && access.CheckAuthority(record, issued) == nil {
			certificates = append(certificates, authority.Certificate)
		}
	}
	return certificates
}

// ListKeys returns the key of the server's certificate, and the keys and expiries of the authorities that may name a subject.
func (t *TrustStore) ListKeys() *pb.ReportNodeKeysRequest {
	keys := &pb.ReportNodeKeysRequest{ServerKey: pki.GetKeyFingerprint(t.certificate.Load().Leaf)}
	for _, authority := range t.authorities.Load().trusted {
		if len(authority.Subjects) == 0 {
			continue
		}
		key, expiresAt := pki.GetKeyFingerprint(authority.Certificate), authority.Certificate.NotAfter
		if index := slices.IndexFunc(keys.AuthorityKeys, func(other []byte) bool { return bytes.Equal(other, key) }); index < 0 {
			keys.AuthorityKeys, keys.AuthorityExpiries = append(keys.AuthorityKeys, key), append(keys.AuthorityExpiries, timestamppb.New(expiresAt))
		} else if expiresAt.After(keys.AuthorityExpiries[index].AsTime()) {
			keys.AuthorityExpiries[index] = timestamppb.New(expiresAt)
		}
	}
	return keys
}

func (a *authorities) isRetired(policy *access.Policy, index int) bool {
	return policy.IsAuthorityRetired(pki.GetKeyFingerprint(a.certificates[index])) || policy.IsAnyAuthorityRetired(a.ancestorKeys[index])
}
