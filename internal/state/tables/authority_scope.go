package tables

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/keyspace"
)

func (l loader) loadAuthorityScopes(policy *access.Policy) {
	l.scanPrefix([]byte{keyspace.PrefixAuthorityScopes}, func(key, value []byte) bool {
		var stored pb.RecordAuthorityScopesRequest
		isDecoded := l.decodeValue(key, value, &stored)
		policy.SetAuthorityScopes(string(key[1:]), stored.Scopes)
		return isDecoded
	})
}

// HasVoter reports whether name is that of a voter.
func (s *Summary) HasVoter(name string) bool {
	return slices.ContainsFunc(s.Nodes, func(node *pb.Node) bool { return node.Name == name && node.Voter })
}

// ListForeignScopedVoters returns the voters with recorded scopes that the cluster lacks, because it was restored from another's backup.
func (s *Summary) ListForeignScopedVoters() []string {
	return slices.DeleteFunc(s.Access.ListScopedVoters(), s.HasVoter)
}

// PutAuthorityScopes replaces the record of voter, or deletes it if scopes is empty.
func (w PolicyWriter) PutAuthorityScopes(voter string, scopes []*pb.AuthorityScope) {
	w.getMutableAccess().SetAuthorityScopes(voter, scopes)
	if key := []byte(string(keyspace.PrefixAuthorityScopes) + voter); len(scopes) == 0 {
		w.transaction.deleteValue(key)
	} else {
		w.transaction.putValue(key, &pb.RecordAuthorityScopesRequest{Scopes: scopes})
	}
}
