package client

import (
	"fmt"
	"math/rand/v2"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

func TestSessionIndexAgreesWithAScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	selectText := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	kinds := []pb.Change_Kind{
		pb.Change_GRANT_REVOKED, pb.Change_GRANT_REVOKED, pb.Change_GRANT_REVOKED, pb.Change_GRANT_REVOKED, pb.Change_GRANT_REVOKED,
		pb.Change_SUBJECT_REVOKED, pb.Change_MEMBER_REMOVED, pb.Change_ACTION_SET_CHANGED, pb.Change_GROUP_DELETED,
	}
	for range 3000 {
		index := newSessionIndex()
		for range 8 {
			s := &session{query: Query{
				Subject: selectText("a", "b", "c"), Action: selectText("a", "b"), Resource: selectText("a", "b", "*") + selectText("", "/a", "/b/a"),
			}}
			s.origin = origin{delegators: []string{selectText("c", "d", "e")}, isComplete: random.IntN(2) == 0}
			index.addSession(s)
		}
		changes := make([]*pb.Change, 1+random.IntN(3))
		for i := range changes {
			changes[i] = &pb.Change{
				Kind: kinds[random.IntN(len(kinds))], Subject: selectText("", "a", "c", "d"), RemovedActions: []string{selectText("a", "c")},
				Resource: selectText("**", "a", "a/**", "*/a", "b/*/a"), HasWildcards: random.IntN(4) > 0, Cascades: random.IntN(4) > 0,
			}
		}
		affected, sharedImpact := index.recordChanges(changes)
		for s := range index.all {
			expected := &session{query: s.query, recheckState: recheckState{origin: s.origin}}
			for _, change := range changes {
				expected.recordChange(change)
			}
			_, isListed := affected[s]
			if max(s.impact, sharedImpact) != expected.impact || isListed != s.isAffected() {
				t.Fatalf(
					"%v gave %+v the impact %d, shared %d, listed %t; expected %d",
					changes,
					s.query,
					s.impact,
					sharedImpact,
					isListed,
					expected.impact,
				)
			}
			index.removeSession(s)
		}
		testutil.RequireEqual(t, "key count without a session", len(index.byKey), 0)
	}
}

func TestSessionIndexSkipsUnrelatedSessions(t *testing.T) {
	index := newSessionIndex()
	for number := range 1000 {
		index.addSession(&session{query: Query{Subject: "user:alice", Action: "read", Resource: fmt.Sprint("logs/eu/web", number)}})
	}
	for pattern, expectedCount := range map[string]int{"db/**": 0, "logs/us/**": 0, "logs/*/web7": 1, "*/eu/web7/**": 1, "logs/**": 1000} {
		testutil.RequireEqual(t, "session count of "+pattern, len(index.findByPattern(model.NewPattern(pattern))), expectedCount)
	}
}
