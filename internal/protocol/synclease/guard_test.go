package synclease

import (
	"strings"
	"testing"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/wire"
)

// newMembership makes each of names a voter, or an entering voter if it starts with "+". A name that starts with "?" is a learner.
func newMembership(names string) *wire.Membership {
	current := &wire.Membership{}
	for index, name := range strings.Fields(names) {
		role, hasPrefix := map[byte]wire.Member_Role{'+': wire.Member_ENTERING, '?': wire.Member_LEARNER}[name[0]]
		if !hasPrefix {
			role = wire.Member_VOTER
		}
		current.Members = append(current.Members, &wire.Member{RaftId: uint64(index + 1), Node: strings.TrimLeft(name, "+?"), Role: role})
	}
	return current
}

func newResumableGuard(current *wire.Membership) Guard {
	return NewGuard(GuardConfig{
		Config: Config{RaftID: 1, MayResume: true, Timebases: &clock.Timebases{}}, Node: "a1",
		ReadLocal: func() Local { return Local{Membership: current} },
	}, current)
}

func TestResumableVoterHasSyncLeasesOrAnErrorUnlessQuorumsOverlapTwice(t *testing.T) {
	for names, expected := range map[string]struct{ isActive, hasError bool }{
		"a1 a2 b1 b2 c1":       {isActive: true},
		"a1 a2 b1 b2 c1 ?c2":   {isActive: true},
		"a1 a2 b1 b2 c1 +c2":   {isActive: true},
		"?a1 a2 a3 b1 b2 c1":   {},
		"a1 a2 b1 b2 c1 c2":    {},
		"a1 a2 b1 b2 ?c1 ?c2":  {},
		"a1 b1 c1":             {hasError: true},
		"a1 a2 a3 b1 b2 c1 c2": {hasError: true},
	} {
		current := newMembership(names)
		guard := newResumableGuard(current)
		if err := guard.CheckMembership(current); guard.IsActive() != expected.isActive || (err != nil) != expected.hasError {
			t.Errorf("%s: IsActive = %v and CheckMembership = %v, expected %+v", names, guard.IsActive(), err, expected)
		}
	}
}

func TestMembershipThatBeginsToNeedSyncLeasesIsAnError(t *testing.T) {
	if newResumableGuard(newMembership("a1 a2 b1 b2 c1 c2")).CheckMembership(newMembership("a1 a2 b1 b2 c1")) == nil {
		t.Error("CheckMembership accepted five voters without sync leases")
	}
}
