package client

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueIndirectlyEndedGrantCountsWhileExplainIsQueued(t *testing.T) {
	for name, change := range map[string]*pb.Change{
		"parent":     {Kind: pb.Change_GRANT_REVOKED, Subject: "bob", Resource: "logs", GrantId: "parent", Cascades: true},
		"membership": {Kind: pb.Change_MEMBER_REMOVED, Subject: "alice", Group: "readers"},
	} {
		t.Run(name, func(t *testing.T) {
			s, expiresAt := newConfirmedSession(t, newAllow("longer", time.Now().Add(time.Hour), 0)), time.Now().Add(30*time.Second)
			s.query = Query{Subject: "alice", Resource: "logs"}
			s.recordChange(change)
			s.finishCheck(newAllow("shorter", expiresAt, 0), nil, s.impact)
			testutil.ExpectFailure(t, "exceeds the last expiry", func() error {
				if excess := s.deadline - convertToClock(expiresAt); excess > 0 {
					return fmt.Errorf("the deadline exceeds the last expiry by %s", excess)
				}
				return nil
			})
		})
	}
}
