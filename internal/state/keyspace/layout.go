package keyspace

import (
	"encoding/binary"

	"polaris.example/grantd/internal/model"
)

// The key layout. Integers are big-endian, so that keys sort numerically.
//
//	A name                             wire.StoredActionSet
//	C voter                            pb.RecordAuthorityScopesRequest, with only its scopes
//	D kind                             wire.StoredDirectorySize
//	D kind attribute value             pb.DirectoryEntry
//	D a, D g, D m, D s, D x            see tables/provisioning.go
//	E sequence                         wire.StoredRevocation: that of the v key with this sequence
//	G name                             pb.Group
//	H name                             wire.StoredGroupRoot
//	K shard(1)                         wire.StoredDependencies
//	M item                             pb.OwnedItem
//	N                                  pb.DenyRule: only changed_index, that of the last end of a deny rule or a condition
//	N name                             pb.DenyRule
//	N name 0x00                        pb.DenyRule: only except_groups and changed_index, which replace the rule's after a group's deletion
//	O name                             pb.Condition
//	Q subject                          wire.StoredQuota
//	R due second(8) ID                 wire.StoredPurgeFrame: a revocation to purge
//	T token ID(48) subject             empty: a bearer token that subject has revoked
//	U subject                          wire.StoredReinstatements
//	V hash(8)                          wire.StoredSpellings
//	W hash(8)                          wire.StoredShapes
//	X token ID(48)                     empty: a revoked token that has expired, which a lower floor would make valid again
//	a subject 0x00 role                wire.StoredRoleBinding
//	b bucket kind hash(8) grant ID     empty: a listing entry
//	c serial number                    empty: a revoked certificate
//	d group 0x00 role                  wire.StoredRoleBinding: that of a credential's group
//	e name                             pb.Entitlement
//	g grant ID                         wire.StoredGrant: a grant or a membership
//	i, j, m i, m I                     see tables/grant_import.go
//	k sequence floor offset            wire.StoredAuditRecord: the security window
//	l sequence floor offset            wire.StoredAuditRecord: the complete window
//	m A                                pb.MigrateDelegationsRequest: the end of that migration
//	m L                                wire.StoredCompleteHistory
//	m N, m N slot(2)                   pb.DenyRule: see tables/deny_rule_expired.go
//	m d                                the digest of package digestkv
//	m m                                wire.Membership
//	m n                                pb.TrustRecord
//	m p                                wire.StoredProgress
//	m r                                wire.Caller: the recovery certificate, during a quarantine
//	m t                                wire.Caller: the times up to which tokens are refused after the floor was lowered
//	m w, m w slot(2)                   pb.AccessRequest: see tables/request_message.go
//	n sequence position                wire.Observation: the evidence of l records
//	o operation ID(16) caller          wire.StoredOutcome
//	p subject                          wire.StoredPendingRequests
//	q subject                          wire.StoredRequestQuota
//	r request ID                       wire.StoredRequest
//	s subject                          wire.StoredSuspension
//	t key fingerprint                  empty: a retired certificate authority
//	v bucket grant ID                  wire.StoredSubjectRevocation
//	x expiry grant ID                  empty: the order of expiries, for watches
//
// Grant IDs and operation IDs both grow with time, so g and o are appended to,
// and a range delete removes old outcomes. Listing entries are the only random
// inserts. They are partitioned by expiry, so a range delete removes them too,
// and a bucket doubles as the list of the grants to delete.
// journal/decisions/state-layout.md has the alternatives.
const (
	PrefixActionSet          = 'A'
	PrefixAuthorityScopes    = 'C'
	PrefixProvisioning       = 'D'
	PrefixRevoker            = 'E'
	PrefixGroup              = 'G'
	PrefixGroupRoot          = 'H'
	PrefixDependencies       = 'K'
	PrefixOwnedItem          = 'M'
	PrefixDenyRule           = 'N'
	PrefixCondition          = 'O'
	PrefixQuota              = 'Q'
	PrefixPurge              = 'R'
	PrefixRevokedToken       = 'T'
	PrefixReinstatements     = 'U'
	PrefixSpellings          = 'V'
	PrefixShapes             = 'W'
	PrefixExpiredToken       = 'X'
	PrefixSuspensionHistory  = 'Y'
	PrefixRole               = 'a'
	PrefixListing            = 'b'
	PrefixRevokedCertificate = 'c'
	PrefixGroupRole          = 'd'
	PrefixEntitlement        = 'e'
	PrefixGrant              = 'g'
	PrefixImport             = 'i'
	PrefixRevokedSubject     = 'j'
	PrefixSecurityAudit      = 'k'
	PrefixAudit              = 'l'
	PrefixMetadata           = 'm'
	PrefixObservation        = 'n'
	PrefixOutcome            = 'o'
	PrefixPendingRequests    = 'p'
	PrefixRequestQuota       = 'q'
	PrefixRequest            = 'r'
	PrefixSuspension         = 's'
	PrefixRetiredAuthority   = 't'
	PrefixSubjectRevocation  = 'v'
	PrefixExpiry             = 'x'
)

// NewExpiryKey returns the position of a grant or a membership in the order of expiries.
func NewExpiryKey(expiresAt model.Time, id model.ID) []byte {
	key := append(make([]byte, 0, 1+8+model.KeyLength), PrefixExpiry)
	return id.AppendKey(binary.BigEndian.AppendUint64(key, uint64(max(expiresAt, 0))))
}

// ParseExpiryTime returns the expiresAt of NewExpiryKey.
func ParseExpiryTime(key []byte) model.Time { return model.Time(binary.BigEndian.Uint64(key[1:])) }
