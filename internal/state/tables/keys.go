package tables

import (
	"bytes"
	"encoding/binary"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/keyspace"
)

var (
	membershipKey = []byte{keyspace.PrefixMetadata, 'm'}
	nodesKey      = []byte{keyspace.PrefixMetadata, 'n'}
	// ProgressKey holds the result of Summary.EncodeProgress.
	ProgressKey = []byte{keyspace.PrefixMetadata, 'p'}
)

const (
	bucketLength = 8
	// roleSeparator cannot occur in a subject.
	roleSeparator = "\x00"
)

// newBucketPrefix reserves capacity for the longest key that starts with a bucket.
func newBucketPrefix(prefix byte, b keyspace.Bucket) []byte {
	key := make([]byte, 0, 1+bucketLength+len(keyspace.Listing{})+model.KeyLength)
	return binary.BigEndian.AppendUint64(append(key, prefix), uint64(b))
}

func parseBucket(key []byte) keyspace.Bucket {
	return keyspace.Bucket(binary.BigEndian.Uint64(key[1:]))
}

func newListingPrefix(b keyspace.Bucket, l keyspace.Listing) []byte {
	return append(newBucketPrefix(keyspace.PrefixListing, b), l[:]...)
}

func newListingKey(b keyspace.Bucket, l keyspace.Listing, id model.ID) []byte {
	return id.AppendKey(newListingPrefix(b, l))
}

func newGrantKey(id model.ID) []byte {
	return id.AppendKey(append(make([]byte, 0, 1+model.KeyLength), keyspace.PrefixGrant))
}

// newFirstGrantKey returns a key between the grants created before index and the others.
func newFirstGrantKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyspace.PrefixGrant}, index*(model.MaxPosition+1))
}

// newSubjectRevocationKey files a revocation for reexamination once b is reclaimable.
func newSubjectRevocationKey(b keyspace.Bucket, through model.ID) []byte {
	return through.AppendKey(newBucketPrefix(keyspace.PrefixSubjectRevocation, b))
}

// parseTrailingID returns the ID that ends a b, g, r, v or x key.
func parseTrailingID(key []byte) model.ID { return model.IDFromKey(key[len(key)-model.KeyLength:]) }

func newOutcomeKey(id keyspace.OperationID, caller string) []byte {
	key := make([]byte, 0, 96) // A constant capacity can be on the stack.
	return append(append(append(key, keyspace.PrefixOutcome), id[:]...), caller...)
}

func newRoleKey(principal access.Principal, role access.Role) []byte {
	prefix := keyspace.PrefixRole
	if principal.IsGroup {
		prefix = keyspace.PrefixGroupRole
	}
	return []byte(string(prefix) + principal.Name + roleSeparator + role.String())
}

func parseRoleKey(key []byte) (subject, role string) {
	subjectBytes, roleBytes, _ := bytes.Cut(key[1:], []byte(roleSeparator))
	return string(subjectBytes), string(roleBytes)
}

func newRevokedCertificateKey(serialNumber string) []byte {
	return []byte(string(keyspace.PrefixRevokedCertificate) + serialNumber)
}

func newSuspensionKey(subject string) []byte {
	return []byte(string(keyspace.PrefixSuspension) + subject)
}

func newEntitlementKey(name string) []byte { return []byte(string(keyspace.PrefixEntitlement) + name) }

func newRequestKey(id model.ID) []byte { return id.AppendKey([]byte{keyspace.PrefixRequest}) }

func newPendingRequestsKey(subject string) []byte {
	return []byte(string(keyspace.PrefixPendingRequests) + subject)
}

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
