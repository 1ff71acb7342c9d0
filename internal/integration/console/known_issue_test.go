package console

import (
	"errors"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

func TestKnownIssueExplanationBlamesAGrantOfAnyActionSet(t *testing.T) {
	change := &pb.Change{Kind: pb.Change_GRANT_REVOKED, GrantId: "g", Subject: "alice", Resource: "db", ActionSets: []string{"reader"}}
	query := model.Query{Subject: "alice", Action: "delete", Resource: "db"}
	testutil.ExpectFailure(t, "without reading its set", func() error {
		if len(selectPastGrants([]*pb.AuditMatch{{Event: &pb.AuditEvent{Change: change}}}, query, time.Now())) > 0 {
			return errors.New("the grant is blamed without reading its set")
		}
		return nil
	})
}
