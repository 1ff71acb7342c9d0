package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
)

// newGroupScenario has alice in sre for 30 s, and sre may read every path below GraphPrefix for a minute.
func newGroupScenario() (*scenario, *pb.Grant) {
	s := newScenario()
	g := s.addGrant("", GraphPrefix+"*")
	g.HasWildcards, s.getLastWrite().Request.GetGrant().Group = true, "sre"
	membership := s.addMembership(alice, "sre", 30*second)
	return s, &pb.Grant{GrantId: g.GrantId, Subject: "alice", Resource: GraphPrefix + "a", ExpiresAt: membership.ExpiresAt}
}

func (s *scenario) addMembership(member grantee, group string, ttl Time) *pb.Membership {
	request := &pb.AddMemberRequest{OperationId: s.newOperationID(), Group: group, Subject: member.subject, MemberGroup: member.group}
	result := s.addWrite(&pb.Write{Operation: &pb.Write_AddMember{AddMember: request}}).Result
	result.Membership = &pb.Membership{
		MembershipId: fmt.Sprint("membership-", s.index), NotBefore: result.TimeFloor, ExpiresAt: toTimestamp(s.now + ttl),
	}
	return result.Membership
}

func (s *scenario) addRemoveMember(member grantee, group string) *Write {
	request := &pb.RemoveMemberRequest{OperationId: s.newOperationID(), Group: group, Subject: member.subject, MemberGroup: member.group}
	return s.addWrite(&pb.Write{Operation: &pb.Write_RemoveMember{RemoveMember: request}})
}

// addEveryoneGrant makes named a grant to everyone on another resource, which bob checks.
func (s *scenario) addEveryoneGrant(named *pb.Grant) {
	g := s.addGrant("", GraphPrefix+"public/a")
	s.getLastWrite().Request.GetGrant().Group = everyone.group
	named.GrantId, named.Subject, named.Resource, named.ExpiresAt = g.GrantId, "bob", g.Resource, g.ExpiresAt
}

func (s *scenario) addSuspension(subject string) *Write {
	request := &pb.SuspensionRequest{OperationId: s.newOperationID(), Subject: subject}
	return s.addWrite(&pb.Write{Operation: &pb.Write_SuspendSubject{SuspendSubject: request}})
}

func (s *scenario) addReinstatement(subject string) *Write {
	request := &pb.SuspensionRequest{OperationId: s.newOperationID(), Subject: subject}
	return s.addWrite(&pb.Write{Operation: &pb.Write_ReinstateSubject{ReinstateSubject: request}})
}

var alice = grantee{subject: "alice"}

// graphCases edit newGroupScenario. Each lists all reasons that a check may then give for the named grant.
var graphCases = []struct {
	name, permittedReasons string
	editScenario           func(s *scenario, named *pb.Grant)
}{
	{"member", "ALLOWED", func(*scenario, *pb.Grant) {}},
	{"removed member", "REVOKED", func(s *scenario, _ *pb.Grant) { s.addRemoveMember(alice, "sre") }},
	{"revoked grant", "REVOKED", func(s *scenario, named *pb.Grant) { s.addRevoke(named) }},
	{"revoked subject", "REVOKED", func(s *scenario, _ *pb.Grant) { s.addRevokeSubject("alice") }},
	{"deleted group", "REVOKED", func(s *scenario, _ *pb.Grant) {
		request := &pb.DeleteGroupRequest{OperationId: s.newOperationID(), Group: "sre"}
		s.addWrite(&pb.Write{Operation: &pb.Write_DeleteGroup{DeleteGroup: request}})
	}},
	{"unknown outcome", "ALLOWED REVOKED", func(s *scenario, _ *pb.Grant) { s.addRemoveMember(alice, "sre").Err = errUnknown }},
	{"expired membership", "EXPIRED", func(s *scenario, _ *pb.Grant) { s.now += 31 * second }},
	{"expired grant", "EXPIRED", func(s *scenario, named *pb.Grant) {
		named.Subject = "bob"
		s.addMembership(grantee{subject: "bob"}, "sre", 90*second)
		s.now += 61 * second
	}},
	{"future membership", "NOT_YET_VALID", func(s *scenario, _ *pb.Grant) {
		s.addRemoveMember(alice, "sre")
		s.addMembership(alice, "sre", 30*second).NotBefore = toTimestamp(s.now + 10*second)
	}},
	{"removed nested group", "REVOKED", func(s *scenario, named *pb.Grant) {
		named.Subject = "bob"
		s.addMembership(grantee{subject: "bob"}, "on-call", 30*second)
		s.addMembership(grantee{group: "on-call"}, "sre", 30*second)
		s.addRemoveMember(grantee{group: "on-call"}, "sre")
	}},
	{"expired member of a nested group", "EXPIRED", func(s *scenario, named *pb.Grant) {
		named.Subject = "bob"
		s.addMembership(grantee{subject: "bob"}, "on-call", second)
		s.addMembership(grantee{group: "on-call"}, "sre", 30*second)
		s.now += 2 * second
	}},
	{"removal from an unrelated group", "EXPIRED", func(s *scenario, _ *pb.Grant) {
		s.addMembership(alice, "other", 90*second)
		s.addRemoveMember(alice, "other")
		s.now += 31 * second
	}},
	{"expiry in an unrelated group", "REVOKED", func(s *scenario, _ *pb.Grant) {
		s.addMembership(alice, "other", second)
		s.addRemoveMember(alice, "sre")
		s.now += 2 * second
	}},
	{"removal after a renewal", "REVOKED", func(s *scenario, _ *pb.Grant) {
		request := &pb.RenewRequest{OperationId: s.newOperationID(), MembershipId: "membership-2"}
		renewal := s.addWrite(&pb.Write{Operation: &pb.Write_Renew{Renew: request}})
		renewal.Result.Membership = &pb.Membership{MembershipId: request.MembershipId, ExpiresAt: toTimestamp(s.now + 50*second)}
		s.addRemoveMember(alice, "sre")
		s.now += 31 * second
	}},
	{"removed and expired", "REVOKED EXPIRED", func(s *scenario, _ *pb.Grant) {
		s.addRemoveMember(alice, "sre")
		s.now += 31 * second
	}},
	{"past the retention", "EXPIRED NO_GRANT", func(s *scenario, _ *pb.Grant) { s.now += retention + 31*second }},
	{"end after that of the membership", "", func(s *scenario, named *pb.Grant) { named.ExpiresAt = toTimestamp(s.now + 40*second) }},
	{"other grant ID", "", func(s *scenario, named *pb.Grant) {
		s.addRevoke(named)
		named.GrantId = s.addGrant("bob", GraphPrefix+"a").GrantId
	}},
	{"other subject", "NO_GRANT", func(s *scenario, named *pb.Grant) {
		s.addRevoke(named)
		named.Subject = "sre"
	}},
	{"subject with the group's name", "NO_GRANT", func(_ *scenario, named *pb.Grant) { named.Subject = "sre" }},
	{"grant to everyone", "ALLOWED", func(s *scenario, named *pb.Grant) { s.addEveryoneGrant(named) }},
	{"everyone and a revoked subject", "ALLOWED", func(s *scenario, named *pb.Grant) { s.addEveryoneGrant(named); s.addRevokeSubject("bob") }},
	{"everyone and a suspension", "REVOKED", func(s *scenario, named *pb.Grant) { s.addEveryoneGrant(named); s.addSuspension("bob") }},
	{"everyone after a suspension", "REVOKED", func(s *scenario, named *pb.Grant) { s.addSuspension("bob"); s.addEveryoneGrant(named) }},
	{"everyone and another's suspension", "ALLOWED", func(s *scenario, named *pb.Grant) { s.addEveryoneGrant(named); s.addSuspension("eve") }},
	{"everyone and an unknown suspension", "ALLOWED REVOKED", func(s *scenario, named *pb.Grant) {
		s.addEveryoneGrant(named)
		s.addSuspension("bob").Err = errUnknown
	}},
	{"everyone and a reinstatement", "ALLOWED", func(s *scenario, named *pb.Grant) {
		s.addEveryoneGrant(named)
		s.addSuspension("bob")
		s.addReinstatement("bob")
	}},
	{"everyone and another's reinstatement", "REVOKED", func(s *scenario, named *pb.Grant) {
		s.addEveryoneGrant(named)
		s.addSuspension("bob")
		s.addReinstatement("eve")
	}},
	{"everyone and an unknown reinstatement", "ALLOWED REVOKED", func(s *scenario, named *pb.Grant) {
		s.addEveryoneGrant(named)
		s.addSuspension("bob")
		s.addReinstatement("bob").Err = errUnknown
	}},
	{"everyone and a second suspension", "REVOKED", func(s *scenario, named *pb.Grant) {
		s.addEveryoneGrant(named)
		s.addSuspension("bob")
		s.addReinstatement("bob")
		s.addSuspension("bob")
	}},
	{"expired grant to everyone after a reinstatement", "EXPIRED", func(s *scenario, named *pb.Grant) {
		s.addEveryoneGrant(named)
		s.addSuspension("bob")
		s.addReinstatement("bob")
		s.now += 61 * second
	}},
	{"two segments for one wildcard", "NO_GRANT", func(_ *scenario, named *pb.Grant) { named.Resource += "/b" }},
}

func TestGraphCheckHasOnlyThePermittedReasons(t *testing.T) {
	for _, test := range graphCases {
		for _, reason := range []pb.Reason{
			pb.Reason_ALLOWED, pb.Reason_VALIDITY_UNCERTAIN, pb.Reason_NOT_YET_VALID, pb.Reason_REVOKED, pb.Reason_EXPIRED, pb.Reason_NO_GRANT,
		} {
			s, named := newGroupScenario()
			test.editScenario(s, named)
			check := s.addAnswer(named, reason)
			if reason == pb.Reason_NO_GRANT {
				check.GrantID, check.ExpiresAt = "", 0
			}
			isPermitted := slices.Contains(strings.Fields(test.permittedReasons), reason.String())
			if err := s.newHistory(Options{}).Verify().Err(); (err == nil) != isPermitted {
				t.Errorf("%s, %s: error = %v, expected success = %t", test.name, reason, err, isPermitted)
			}
		}
	}
}

func TestGraphDenialShowsNoRevocationFromTheFuture(t *testing.T) {
	for _, test := range []struct{ hasExpired, isConcurrent, isPermitted bool }{
		{true, true, true}, {true, false, false}, {false, true, false},
	} {
		s, named := newGroupScenario()
		if test.hasExpired {
			s.now += 31 * second
		}
		check := s.addAnswer(named, pb.Reason_REVOKED)
		revoke := s.addRevoke(named)
		if test.isConcurrent {
			revoke.Start = check.Start
		}
		if err := s.newHistory(Options{}).Verify().Err(); (err == nil) != test.isPermitted {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
}

func TestReadsOfGraphGrantsMatchTheirWrites(t *testing.T) {
	newCase := func(name string, expected Kind, build func(*scenario, *pb.Grant)) verifyCase {
		return verifyCase{name, expected, func(s *scenario, _ *pb.Grant) { build(s, s.addGrant("bob", GraphPrefix+"a")) }}
	}
	runCases(t, []verifyCase{
		newCase("before and after a revoke", legal, func(s *scenario, g *pb.Grant) {
			s.addRead(g)
			revoke := s.addRevoke(g)
			s.addRead(g).Grant.RevokedIndex = revoke.Result.Index
		}),
		newCase("other ID", UnexplainedGrant, func(s *scenario, g *pb.Grant) { s.addRead(g).GrantID = "other" }),
		newCase("other actions", WrongRead, func(s *scenario, g *pb.Grant) { s.addRead(g).Grant.Actions = []string{"other"} }),
		newCase("later end", WrongRead, func(s *scenario, g *pb.Grant) { s.addRead(g).Grant.ExpiresAt.Seconds++ }),
		newCase("unexplained revocation", WrongRead, func(s *scenario, g *pb.Grant) { s.addRead(g).Grant.RevokedIndex = 9 }),
		newCase("lost revoke", LostWrite, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g)
			s.addRead(g)
		}),
		newCase("lost renewal", LostWrite, func(s *scenario, g *pb.Grant) {
			s.addWrite(&pb.Write{Operation: &pb.Write_Renew{Renew: &pb.RenewRequest{OperationId: s.newOperationID(), GrantId: g.GrantId}}})
			s.getLastWrite().Result.Grant = &pb.Grant{GrantId: g.GrantId, ExpiresAt: toTimestamp(toTime(g.ExpiresAt) + second)}
			s.addRead(g)
		}),
	})
}

func TestCycleNeedsMembershipsThatExistTogether(t *testing.T) {
	sre := grantee{group: "sre"}
	// joinEntry puts the next write into the entry of the previous one.
	addNesting := func(s *scenario) { s.addMembership(sre, "on-call", 30*second) }
	addReverse := func(s *scenario) {
		s.addMembership(grantee{group: "on-call"}, "sre", 30*second).MembershipId = "reverse"
	}
	removeNesting := func(s *scenario) { s.addRemoveMember(sre, "on-call") }
	joinEntry := func(s *scenario) { s.index, s.now = s.index-1, s.now-20*millisecond }
	for _, test := range []struct {
		name       string
		cycleCount int64
		steps      []func(*scenario)
	}{
		{"two entries", 1, []func(*scenario){addReverse, addNesting}},
		{"one entry", 2, []func(*scenario){addReverse, joinEntry, addNesting}},
		{"removed by its own entry", 1, []func(*scenario){addReverse, addNesting, joinEntry, removeNesting}},
		{"reversed within one entry", 0, []func(*scenario){addNesting, joinEntry, removeNesting, joinEntry, addReverse}},
	} {
		s := newScenario()
		for _, runStep := range test.steps {
			runStep(s)
		}
		report := s.newHistory(Options{}).Verify()
		if count := report.CountByKind[WrongWriteResult]; count != test.cycleCount {
			t.Errorf("%s: %d wrong results, expected %d\n%v", test.name, count, test.cycleCount, report.Err())
		}
	}
}
