package access

import (
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
)

// NamePrefixEnds has the characters in which a name prefix can end, so that the prefix "acme." does not cover "acme2.admins".
const NamePrefixEnds = ".-_:/"

// TenantNames is the names of stored groups and action sets that start with the name prefix of a present binding.
type TenantNames struct{ scopeCountsByPrefix shardedMap[string, int] }

// Contains reports whether name is one of n.
func (n *TenantNames) Contains(name string) bool {
	for index := range len(name) {
		if strings.IndexByte(NamePrefixEnds, name[index]) >= 0 && n.scopeCountsByPrefix.getValue(name[:index+1]) > 0 {
			return true
		}
	}
	return false
}

// CanListName reports whether a caller with permission for ReadTenantNames may list the stored group or action set with name.
// belongsToTenant is that record's field, which keeps the name hidden while its tenant has no binding.
func (n *TenantNames) CanListName(permission *Permission, name string, belongsToTenant bool) bool {
	return permission.CoversName(name) || !belongsToTenant && !n.Contains(name)
}

// countScopes takes a sign of 1 for added scopes, and -1 for removed ones.
func (n *TenantNames) countScopes(scopes []*pb.RoleScope, sign int) {
	for _, scope := range scopes {
		switch count := n.scopeCountsByPrefix.getValue(scope.NamePrefix) + sign; {
		case scope.NamePrefix == "":
		case count > 0:
			n.scopeCountsByPrefix.setValue(scope.NamePrefix, count)
		default:
			n.scopeCountsByPrefix.deleteKey(scope.NamePrefix)
		}
	}
}
