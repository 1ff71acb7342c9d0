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
		options           Options
		mayAllow, mayDeny bool
	}{
		"repeated put":               {func(s *scenario) { s.putViewerSet("read") }, Options{}, true, false},
		"removed":                    {func(s *scenario) { s.putViewerSet("list") }, Options{}, false, true},
		"restored":                   {restoreAction, Options{}, false, true},
		"restored during an upgrade": {restoreAction, Options{SpansUpgrade: true}, true, true},
		"removal with an unknown outcome": {func(s *scenario) {
			s.putViewerSet("list").Err = errUnknown
			s.putViewerSet("read")
		}, Options{}, true, true},
	} {
		for _, isSetOfRoot := range []bool{false, true} {
			for reason, isPermitted := range map[pb.Reason]bool{pb.Reason_ALLOWED: test.mayAllow, pb.Reason_NO_GRANT: test.mayDeny} {
				s, delegation := newActionSetScenario(isSetOfRoot)
				test.editScenario(s)
				if check := s.addAnswer(delegation, reason); reason == pb.Reason_NO_GRANT {
					check.GrantID, check.ExpiresAt = "", 0
				}
				if err := s.newHistory(test.options).Verify().Err(); (err == nil) != isPermitted {
					t.Errorf("%s, isSetOfRoot=%t, %s: error = %v, expected success = %t", name, isSetOfRoot, reason, err, isPermitted)
				}
			}
		}
	}
}

func TestEachPartOfAnUpgradeHasTheRulesOfItsFormat(t *testing.T) {
	// The format rises before the write at upgradePosition: the delegation, the action's removal, its return, or none.
	for isSetOfRoot, allowsByPosition := range map[bool][4]bool{true: {false, false, false, true}, false: {false, true, true, true}} {
		for upgradePosition, mustAllow := range allowsByPosition {
			for _, reason := range []pb.Reason{pb.Reason_ALLOWED, pb.Reason_NO_GRANT} {
				s, delegation := newActionSetScenario(isSetOfRoot)
				indexes := []uint64{s.getLastWrite().Result.Index, s.putViewerSet("list").Result.Index, s.putViewerSet("read").Result.Index}
				upgradeIndex := append(indexes, indexes[2]+1)[upgradePosition]
				if check := s.addAnswer(delegation, reason); reason == pb.Reason_NO_GRANT {
					check.GrantID, check.ExpiresAt = "", 0
				}
				h := s.newHistory(Options{SpansUpgrade: true})
				h.RecordClusterFormat(3, upgradeIndex-1)
				h.RecordClusterFormat(4, upgradeIndex)
				if err, isPermitted := h.Verify().Err(), mustAllow == (reason == pb.Reason_ALLOWED); (err == nil) != isPermitted {
					t.Errorf("isSetOfRoot=%t, position %d, %s: error = %v, expected success = %t", isSetOfRoot, upgradePosition, reason, err, isPermitted)
				}
			}
		}
	}
}
