package entity

import (
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
)

const ownerReasonPrefix, ownerReasonSuffix = `applied from the file of the owner "`, `"`

// FormatOwnerReason returns the reason of the revocations and renewals by which a configuration file changes the records of owner.
// The cluster stores it, so its form must not change. It is empty for an empty owner.
func FormatOwnerReason(owner string) string {
	if owner == "" {
		return ""
	}
	return ownerReasonPrefix + owner + ownerReasonSuffix
}

// ParseOwnerReason is the inverse of FormatOwnerReason. It returns "" for any other reason.
func ParseOwnerReason(reason string) (owner string) {
	owner = strings.TrimSuffix(strings.TrimPrefix(reason, ownerReasonPrefix), ownerReasonSuffix)
	if FormatOwnerReason(owner) != reason {
		return ""
	}
	return owner
}

// GetRevocationCause takes the lowest index that has ended g.
func (g Grant) GetRevocationCause(revokedIndex uint64) pb.RevocationCause {
	switch {
	case g.Owner == "" || revokedIndex == 0 || revokedIndex != g.RevokedIndex:
	case g.Revocation == nil: // In the formats that have owners, every write describes its revocation.
		return pb.RevocationCause_REVOCATION_CAUSE_LOWERED_FLOOR
	case g.Revocation.Reason == FormatOwnerReason(g.Owner):
		return pb.RevocationCause_REVOCATION_CAUSE_OWNER
	}
	return pb.RevocationCause_REVOCATION_CAUSE_UNSPECIFIED
}
