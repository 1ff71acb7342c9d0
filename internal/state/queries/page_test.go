package queries_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/statetest"
)

// FuzzPageTokens requires that no page token shows a caller without a role the grants or events of another subject.
func FuzzPageTokens(f *testing.F) {
	cluster := statetest.NewFixture(f)
	results := cluster.ApplyWrites("admin", cluster.NewGrant("alice", time.Hour), cluster.NewGrant("bob", time.Hour),
		cluster.NewGrant("alice", time.Hour))
	for _, token := range []string{"", "3-2", "3--1", "18446744073709551615-0", results[0].Grant.GrantId, "g_ffffffffffffffffffffffff"} {
		f.Add(token)
	}
	reader, alice := cluster.NewReader(), statetest.NewCaller("alice")
	f.Fuzz(func(t *testing.T, token string) {
		grants, _ := reader.ListGrants(alice, &pb.ListGrantsRequest{PageToken: token})
		for _, listed := range grants.GetGrants() {
			if listed.Subject != "alice" {
				t.Fatalf("%q lists %v", token, listed)
			}
		}
		events, _ := reader.QueryAudit(alice, &pb.QueryAuditRequest{PageToken: token})
		for _, match := range events.GetMatches() {
			if match.Event.Change.GetSubject() != "alice" {
				t.Fatalf("%q shows %v", token, match)
			}
		}
	})
}
