package pastaccess

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/auditlog"
)

func TestPastLookupSkipsGrantsToEveryoneOutsideItsPattern(t *testing.T) {
	l := newLoader(Question{Subject: "alice", Within: model.NewPattern("docs/**")}, &auditlog.Baseline{})
	addGrant := func(resource string) {
		l.addEvent(auditlog.Event{Change: &pb.Change{Kind: pb.Change_GRANT_CREATED, Group: model.EveryoneGroup, Resource: resource}})
	}
	for range maxEventCount + 1 {
		addGrant("wiki/a")
	}
	addGrant("docs/a")
	addGrant("**")
	testutil.RequireEqual(t, "count of the events that count toward the limit", len(l.events), 2)
}
