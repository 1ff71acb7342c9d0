package history

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
)

func (s *scenario) putViewerSet(action string) *Write {
	request := &pb.ActionSetRequest{OperationId: s.newOperationID(), Name: "viewer", Actions: []string{action}}
	return s.addWrite(&pb.Write{Operation: &pb.Write_PutActionSet{PutActionSet: request}})
}

// newActionSetScenario returns a delegation of "read" that depends on the set "viewer", which either its root or the delegation names.
func newActionSetScenario(isSetOfRoot bool) (*scenario, *pb.Grant) {
	s := newScenario()
	s.putViewerSet("read")
	root := s.addGrant("alice", GraphPrefix+"a")
	rootRequest := s.getLastWrite().Request.GetGrant()
	delegation := s.addDelegation(root, "bob", root.Resource)
	s.getLastWrite().Caller = "alice"
	if request := s.getLastWrite().Request.GetDelegate(); isSetOfRoot {
		rootRequest.Actions, rootRequest.ActionSets = nil, []string{"viewer"}
	} else {
		request.Actions, request.ActionSets = nil, []string{"viewer"}
	}
	return s, delegation
}

func TestRemovedActionNeverReturnsToADelegation(t *testing.T) {
	restoreAction := func(s *scenario) {
		s.putViewerSet("list")
		s.putViewerSet("read")
	}
	for name, test := range map[string]struct {
		editScenario      func(*scenario)
		mayAllow, mayDeny bool
	}{
		"repeated put": {func(s *scenario) { s.putViewerSet("read") }, true, false},
		"removed":      {func(s *scenario) { s.putViewerSet("list") }, false, true},
		"restored":     {restoreAction, false, true},
		"removal with an unknown outcome": {func(s *scenario) {
			s.putViewerSet("list").Err = errUnknown
			s.putViewerSet("read")
		}, true, true},
	} {
		for _, isSetOfRoot := range []bool{false, true} {
			for reason, isPermitted := range map[pb.Reason]bool{pb.Reason_ALLOWED: test.mayAllow, pb.Reason_NO_GRANT: test.mayDeny} {
				s, delegation := newActionSetScenario(isSetOfRoot)
				test.editScenario(s)
				if check := s.addAnswer(delegation, reason); reason == pb.Reason_NO_GRANT {
					check.GrantID, check.ExpiresAt = "", 0
				}
				if err := s.newHistory(Options{}).Verify().Err(); (err == nil) != isPermitted {
					t.Errorf("%s, isSetOfRoot=%t, %s: error = %v, expected success = %t", name, isSetOfRoot, reason, err, isPermitted)
				}
			}
		}
	}
}
