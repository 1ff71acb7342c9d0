package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/auditlog"
)

// The key layout. Integers are big-endian, so that keys sort numerically.
//
//	A name                             wire.StoredActionSet
//	D kind                             wire.StoredDirectorySize
//	D kind attribute value             pb.DirectoryEntry
//	D a, D g, D m, D s, D x            see directory.go
//	E sequence                         wire.StoredRevocation: that of the v key with this sequence
//	G name                             pb.Group
//	H name                             wire.StoredGroupAnchor
//	Q subject                          wire.StoredQuota
//	R due second(8) ID                 wire.StoredPurgeFrame: a revocation to purge
//	W hash(8)                          wire.StoredShapes
//	a subject 0x00 role                wire.StoredRoleBinding
//	b bucket kind hash(8) grant ID     empty: a listing entry
//	c serial number                    empty: a revoked certificate
//	d group 0x00 role                  wire.StoredRoleBinding: that of a credential's group
//	e name                             pb.Entitlement
//	g grant ID                         wire.StoredGrant: a grant or a membership
//	i, j, m i, m I                     see grant_import.go
//	k sequence floor offset            wire.StoredAuditRecord: the security window
//	l sequence floor offset            wire.StoredAuditRecord: the complete window
//	m m                                wire.Membership
//	m n                                wire.StoredNodes
//	m p                                wire.StoredProgress
//	m r                                wire.Caller: the recovery certificate, during a quarantine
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
// journal/state-layout.md has the alternatives.
const (
	prefixActionSet          = 'A'
	prefixDirectory          = 'D'
	prefixRevoker            = 'E'
	prefixGroup              = 'G'
	prefixGroupAnchor        = 'H'
	prefixQuota              = 'Q'
	prefixPurge              = 'R'
	prefixShapes             = 'W'
	prefixRole               = 'a'
	prefixListing            = 'b'
	prefixRevokedCertificate = 'c'
	prefixGroupRole          = 'd'
	prefixEntitlement        = 'e'
	prefixGrant              = 'g'
	prefixSecurityAudit      = auditlog.PrefixSecurity
	prefixAudit              = auditlog.PrefixComplete
	prefixMetadata           = 'm'
	prefixObservation        = auditlog.PrefixObservation
	prefixOutcome            = 'o'
	prefixPendingRequests    = 'p'
	prefixRequestQuota       = 'q'
	prefixRequest            = 'r'
	prefixSuspension         = 's'
	prefixRetiredAuthority   = 't'
	prefixSubjectRevocation  = 'v'
	prefixExpiry             = 'x'
)

var (
	membershipKey = []byte{prefixMetadata, 'm'}
	nodesKey      = []byte{prefixMetadata, 'n'}
	progressKey   = []byte{prefixMetadata, 'p'}
)

// listingKind names the attribute by which a listing entry finds its grant.
type listingKind byte

const (
	listingByParent   listingKind = 'p'
	listingByResource listingKind = 'r'
	listingBySubject  listingKind = 's'
	// These two find memberships, which are also in listingBySubject.
	listingByGroup  listingKind = 'm'
	listingByMember listingKind = 'n'
	// These two find access requests. Reclamation relies on listingByRequester following listingBySubject.
	listingByRequester listingKind = 't'
	listingByPending   listingKind = 'w'
	// listingOfUnnotified is the queue of the webhook.
	listingOfUnnotified listingKind = 'x'
	// listingOfShapes has no IDs. It schedules a holder's shapes for reclamation, which relies on it following listingByRequester.
	listingOfShapes listingKind = 'u'
)

const (
	bucketLength      = 8
	listingHashLength = 8
	// roleSeparator cannot occur in a subject.
	roleSeparator = "\x00"
)

// listing identifies the grants with one value of one attribute. The hash keeps
// keys short; readers compare the stored grant to exclude collisions.
type listing [1 + listingHashLength]byte

func newListing(kind listingKind, value string) listing {
	hash := sha256.Sum256(append(make([]byte, 0, 128), value...)) // A constant capacity can be on the stack.
	result := listing{byte(kind)}
	copy(result[1:], hash[:])
	return result
}

// bucket groups grants by expiry. Its value is a Unix time in seconds at which
// all of them have expired.
type bucket uint64

// chooseBucket rounds expiresAt up to a power of two of at most a quarter of the
// time for which the grant will be retained. Space is thus held at most 25%
// longer than needed, and at most nine buckets of each width exist at a time.
func chooseBucket(floor, expiresAt model.Time) bucket {
	retainedSeconds := uint64((expiresAt.Sub(floor) + model.RetryWindow) / time.Second)
	width := bucket(1) << (bits.Len64(retainedSeconds) - 3)
	return (getLastEndedBucket(expiresAt)/width + 1) * width
}

// listPossibleBuckets returns what chooseBucket can return for expiresAt at any floor.
func listPossibleBuckets(expiresAt model.Time) (buckets []bucket) {
	for retained := model.RetryWindow; retained < math.MaxInt64; retained = model.AddSaturating(retained, retained) {
		buckets = append(buckets, chooseBucket(max(0, expiresAt.Add(model.RetryWindow-retained)), expiresAt))
	}
	return slices.Compact(append(buckets, chooseBucket(0, expiresAt)))
}

// getLastEndedBucket returns the highest bucket whose grants have all expired at instant.
func getLastEndedBucket(instant model.Time) bucket {
	return bucket(max(instant, 0) / model.Time(time.Second))
}

// newBucketPrefix reserves capacity for the longest key that starts with a bucket.
func newBucketPrefix(prefix byte, b bucket) []byte {
	key := make([]byte, 0, 1+bucketLength+len(listing{})+model.KeyLength)
	return binary.BigEndian.AppendUint64(append(key, prefix), uint64(b))
}

func parseBucket(key []byte) bucket { return bucket(binary.BigEndian.Uint64(key[1:])) }

func newListingPrefix(b bucket, l listing) []byte {
	return append(newBucketPrefix(prefixListing, b), l[:]...)
}

func newListingKey(b bucket, l listing, id model.ID) []byte {
	return id.AppendKey(newListingPrefix(b, l))
}

func newGrantKey(id model.ID) []byte {
	return id.AppendKey(append(make([]byte, 0, 1+model.KeyLength), prefixGrant))
}

// newFirstGrantKey returns a key between the grants created before index and the others.
func newFirstGrantKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixGrant}, index*(model.MaxPosition+1))
}

// newSubjectRevocationKey files a revocation for reexamination once b is reclaimable.
func newSubjectRevocationKey(b bucket, through model.ID) []byte {
	return through.AppendKey(newBucketPrefix(prefixSubjectRevocation, b))
}

// parseTrailingID returns the ID that ends a b, g, r, v or x key.
func parseTrailingID(key []byte) model.ID { return model.IDFromKey(key[len(key)-model.KeyLength:]) }

func newOutcomeKey(id operationID, caller string) []byte {
	key := make([]byte, 0, 96) // A constant capacity can be on the stack.
	return append(append(append(key, prefixOutcome), id[:]...), caller...)
}

func newRoleKey(holder access.Principal, role access.Role) []byte {
	prefix := prefixRole
	if holder.IsGroup {
		prefix = prefixGroupRole
	}
	return []byte(string(prefix) + holder.Name + roleSeparator + role.String())
}

func parseRoleKey(key []byte) (subject, role string) {
	subjectBytes, roleBytes, _ := bytes.Cut(key[1:], []byte(roleSeparator))
	return string(subjectBytes), string(roleBytes)
}

func newRevokedCertificateKey(serialNumber string) []byte {
	return []byte(string(prefixRevokedCertificate) + serialNumber)
}

func newSuspensionKey(subject string) []byte { return []byte(string(prefixSuspension) + subject) }

func newEntitlementKey(name string) []byte { return []byte(string(prefixEntitlement) + name) }

func newRequestKey(id model.ID) []byte { return id.AppendKey([]byte{prefixRequest}) }

func newPendingRequestsKey(subject string) []byte {
	return []byte(string(prefixPendingRequests) + subject)
}

func newExpiryKey(expiresAt model.Time, id model.ID) []byte {
	key := append(make([]byte, 0, 1+8+model.KeyLength), prefixExpiry)
	return id.AppendKey(binary.BigEndian.AppendUint64(key, uint64(max(expiresAt, 0))))
}

func parseExpiryTime(key []byte) model.Time { return model.Time(binary.BigEndian.Uint64(key[1:])) }

// getKeyAfter returns the lowest key above key.
func getKeyAfter(key []byte) []byte { return append(bytes.Clone(key), 0) }

// getPrefixEnd returns the lowest key above all that start with prefix, whose first byte is not 0xff.
func getPrefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}
