package history

import (
	"maps"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	allowed     = pb.Reason_ALLOWED
	noGrant     = pb.Reason_NO_GRANT
	revoked     = pb.Reason_REVOKED
	expired     = pb.Reason_EXPIRED
	notYetValid = pb.Reason_NOT_YET_VALID
	uncertain   = pb.Reason_VALIDITY_UNCERTAIN
	// legal is the expected kind of a history without violations.
	legal = Kind("")
)

// verifyCase starts from one acknowledged grant g to alice on "docs", at index 1.
type verifyCase struct {
	name     string
	expected Kind
	build    func(s *scenario, g *pb.Grant)
}

func runCases(t *testing.T, cases []verifyCase) {
	t.Helper()
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			s := newScenario()
			testCase.build(s, s.addGrant("alice", "docs"))
			expected := map[Kind]int64{}
			if testCase.expected != legal {
				expected[testCase.expected] = 1
			}
			if report := s.newHistory(Options{}).Verify(); !maps.Equal(report.CountByKind, expected) {
				t.Errorf("violations = %v, expected %v\n%v", report.CountByKind, expected, report.Err())
			}
		})
	}
}

func TestVerifyMatching(t *testing.T) {
	runCases(t, []verifyCase{
		{"allow", legal, func(s *scenario, g *pb.Grant) { s.addAnswer(g, allowed) }},
		{"undecided check", legal, func(s *scenario, _ *pb.Grant) { s.addCheck("alice", "docs", noGrant, nil).Failure = "NO_QUORUM" }},
		{"other subject allowed", WrongAllow, func(s *scenario, g *pb.Grant) { s.addCheck("bob", "docs", allowed, g) }},
		{"other action allowed", WrongAllow, func(s *scenario, g *pb.Grant) { s.addAnswer(g, allowed).Action = "write" }},
		{"exact path allows a child", WrongAllow, func(s *scenario, g *pb.Grant) { s.addCheck("alice", "docs/a", allowed, g) }},
		{"allow without a grant", WrongAllow, func(s *scenario, _ *pb.Grant) { s.addCheck("alice", "docs", allowed, nil) }},
		{"valid grant refused", WrongRefusal, func(s *scenario, _ *pb.Grant) { s.addCheck("alice", "docs", noGrant, nil) }},
		{"subtree", legal, func(s *scenario, _ *pb.Grant) {
			g := s.addGrant("bob", "a/b/**")
			s.addCheck("bob", "a/b", allowed, g)
			s.addCheck("bob", "a/b/c/d", allowed, g)
			s.addCheck("bob", "a/bc", noGrant, nil)
			s.addCheck("bob", "a", noGrant, nil)
		}},
		{
			"subtree allows a partial segment",
			WrongAllow,
			func(s *scenario, _ *pb.Grant) { s.addCheck("bob", "a/bc", allowed, s.addGrant("bob", "a/b/**")) },
		},
		{"subtree refuses its root", WrongRefusal, func(s *scenario, _ *pb.Grant) {
			s.addGrant("bob", "a/b/**")
			s.addCheck("bob", "a/b", noGrant, nil)
		}},
		{"global pattern refused", WrongRefusal, func(s *scenario, _ *pb.Grant) {
			s.addGrant("bob", "**")
			s.addCheck("bob", "a/b", noGrant, nil)
		}},
		{
			"denial names an unknown grant",
			UnexplainedGrant,
			func(s *scenario, _ *pb.Grant) { s.addCheck("bob", "docs", revoked, &pb.Grant{GrantId: "x"}) },
		},
	})
}

func TestVerifyTime(t *testing.T) {
	runCases(t, []verifyCase{
		{"life cycle", legal, func(s *scenario, _ *pb.Grant) {
			g := s.addFutureGrant("bob", "docs")
			s.addAnswer(g, notYetValid)
			s.advanceTo(g.NotBefore)
			s.addAnswer(g, uncertain)
			s.addAnswer(g, allowed)
			s.advanceTo(g.ExpiresAt)
			s.addAnswer(g, uncertain)
			s.addAnswer(g, expired)
			s.now += retention
			s.addCheck("bob", "docs", noGrant, nil)
		}},
		{"allow while straddling expires_at", WrongAllow, func(s *scenario, g *pb.Grant) {
			s.advanceTo(g.ExpiresAt)
			s.addAnswer(g, allowed)
		}},
		{"allow with latest equal to expires_at", WrongAllow, func(s *scenario, g *pb.Grant) {
			s.advanceTo(g.ExpiresAt)
			s.addAnswer(g, allowed).Latest = toTime(g.ExpiresAt)
		}},
		{"allow before not_before", WrongAllow, func(s *scenario, _ *pb.Grant) { s.addAnswer(s.addFutureGrant("bob", "docs"), allowed) }},
		{"rolled-back clock allows", WrongAllow, func(s *scenario, g *pb.Grant) {
			s.now += 120 * second
			check := s.addAnswer(g, allowed)
			check.Earliest, check.Latest = check.Earliest-90*second, check.Latest-90*second
		}},
		{"fast clock expires", WrongInterval, func(s *scenario, g *pb.Grant) {
			check := s.addAnswer(g, expired)
			check.Earliest, check.Latest = check.Earliest+90*second, check.Latest+90*second
		}},
		{"wide interval", WrongInterval, func(s *scenario, g *pb.Grant) { s.addAnswer(g, allowed).Latest += second }},
		{"uncertain without straddling", NeedlessUncertainty, func(s *scenario, g *pb.Grant) { s.addAnswer(g, uncertain) }},
		{"uncertain by a wide interval", NeedlessUncertainty, func(s *scenario, g *pb.Grant) { s.addAnswer(g, uncertain).Latest += 90 * second }},
		{"uncertain although another grant allows", WrongRefusal, func(s *scenario, g *pb.Grant) {
			s.now += second
			s.addGrant("alice", "docs/**")
			s.advanceTo(g.ExpiresAt)
			s.addAnswer(g, uncertain)
		}},
		{"valid grant expired", WrongRefusal, func(s *scenario, g *pb.Grant) { s.addAnswer(g, expired) }},
		{"expired outranks not yet valid", WrongReason, func(s *scenario, g *pb.Grant) {
			s.now += 120 * second
			s.addFutureGrant("alice", "docs")
			s.addAnswer(g, expired)
		}},
		{"forgotten too early", WrongReason, func(s *scenario, _ *pb.Grant) {
			s.now += retention
			s.addCheck("alice", "docs", noGrant, nil)
		}},
		{"forgotten an hour after its revocation", legal, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g)
			s.now += retention
			s.addCheck("alice", "docs", noGrant, nil)
			s.addRead(g).Grant = nil
		}},
		{"forgotten within an hour of its revocation", WrongReason, func(s *scenario, g *pb.Grant) {
			s.now += 30 * second
			s.addRevoke(g)
			s.now += retention - second
			s.addCheck("alice", "docs", noGrant, nil)
		}},
		{"forgotten too late", WrongReason, func(s *scenario, g *pb.Grant) {
			s.now += 2 * retention
			s.addGrant("bob", "docs")
			s.addAnswer(g, expired)
		}},
		{"wrong expires_at", WrongAllow, func(s *scenario, g *pb.Grant) { s.addAnswer(g, allowed).ExpiresAt++ }},
		{
			"floor ahead of true time",
			WrongFloor,
			func(s *scenario, g *pb.Grant) { s.addRevoke(g).Result.TimeFloor = toTimestamp(origin + 5*second) },
		},
		{"floor decreases", WrongFloor, func(s *scenario, g *pb.Grant) { s.addRevoke(g).Result.TimeFloor = toTimestamp(origin) }},
		{"two floors at one index", WrongFloor, func(s *scenario, _ *pb.Grant) { s.floors = []Floor{{s.now, 1, origin}} }},
	})
}

func TestVerifyRevocation(t *testing.T) {
	runCases(t, []verifyCase{
		{"revoked and expired give either reason", legal, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g)
			s.addAnswer(g, revoked)
			s.now += 120 * second
			s.addAnswer(g, revoked)
			s.addAnswer(g, expired)
		}},
		{"allow after the acknowledgement", WrongAllow, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g)
			s.addAnswer(g, allowed)
		}},
		{"stale allow with a correct index", WrongAllow, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g)
			s.addAnswer(g, allowed).Index = 1
		}},
		{
			"stale refusal with a correct index",
			WrongRefusal,
			func(s *scenario, _ *pb.Grant) { s.addCheck("alice", "docs", noGrant, nil).Index = 0 },
		},
		{"either answer during the revoke", legal, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g).End += second
			s.addAnswer(g, allowed).Index = 1
			s.addAnswer(g, revoked)
		}},
		{"allow after an observed revocation, before the acknowledgement", WrongAllow, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g).End += second
			s.addAnswer(g, revoked)
			s.addAnswer(g, allowed).Index = 1
		}},
		{"refusal after an observed grant, before the acknowledgement", WrongRefusal, func(s *scenario, _ *pb.Grant) {
			g := s.addGrant("bob", "docs")
			s.getLastWrite().End += second
			s.addAnswer(g, allowed)
			s.addCheck("bob", "docs", noGrant, nil).Index = 1
		}},
		{"an unrelated check's index releases the revoke", WrongAllow, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g).End += second
			s.addCheck("bob", "docs", noGrant, nil)
			s.addAnswer(g, allowed).Index = 1
		}},
		{"denial names a grant beyond its index", legal, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g)
			renewal := s.addGrant("alice", "docs")
			s.addRevoke(renewal)
			s.addAnswer(renewal, revoked).Index = 2
		}},
		{"denial depends on a grant beyond its index", WrongReason, func(s *scenario, _ *pb.Grant) {
			g := s.addFutureGrant("bob", "docs")
			s.getLastWrite().End += second
			s.addAnswer(g, notYetValid).Index = 1
		}},
		{"observing a later write exposes an earlier one", WrongAllow, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g).End += second
			later := s.addGrant("bob", "docs")
			s.getLastWrite().End += second
			s.addAnswer(later, allowed)
			s.addAnswer(g, allowed).Index = 1
		}},
		{"revoked without a revoke", WrongRefusal, func(s *scenario, g *pb.Grant) { s.addAnswer(g, revoked) }},
		{"revoked grant not named", WrongReason, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g)
			s.addCheck("alice", "docs", noGrant, nil)
		}},
		{"revoked although a renewal allows", WrongRefusal, func(s *scenario, g *pb.Grant) {
			s.addGrant("alice", "docs")
			s.addRevoke(g)
			s.addAnswer(g, revoked)
		}},
		{"cascade misses a grandchild", WrongAllow, func(s *scenario, g *pb.Grant) {
			grandchild := s.addDelegation(s.addDelegation(g, "bob", "docs"), "carol", "docs")
			s.addRevoke(g)
			s.addAnswer(grandchild, allowed)
		}},
		{"revoke-subject misses a descendant", WrongAllow, func(s *scenario, g *pb.Grant) {
			child := s.addDelegation(g, "bob", "docs")
			s.addRevokeSubject("alice")
			s.addAnswer(child, allowed)
		}},
		{"revoke-subject hits a later grant", WrongRefusal, func(s *scenario, _ *pb.Grant) {
			s.addRevokeSubject("alice")
			s.addAnswer(s.addGrant("alice", "other"), revoked)
		}},
	})
}

func TestVerifyWritesAndReads(t *testing.T) {
	runCases(t, []verifyCase{
		{"retry and read", legal, func(s *scenario, g *pb.Grant) {
			s.addRetry(s.writes[0])
			s.addRead(g)
			s.addRevoke(g)
			s.addRead(g).Grant.RevokedIndex = 2
		}},
		{"retry runs again", RetryMismatch, func(s *scenario, _ *pb.Grant) { s.addRetry(s.writes[0]).Result.Grant.GrantId = "second" }},
		{"retry is rejected", RetryMismatch, func(s *scenario, g *pb.Grant) {
			s.addRetry(s.addRevoke(g)).Err = apierror.New(apierror.GrantNotFound, "no grant")
		}},
		{"retry changes the removal", RetryMismatch, func(s *scenario, g *pb.Grant) {
			revoke := s.addRevoke(g)
			revoke.Result.Removal = &pb.Removal{Matched: true}
			s.addRetry(revoke).Result.Removal = &pb.Removal{}
		}},
		{"reused ID refused", legal, func(s *scenario, _ *pb.Grant) {
			reuse := s.addRetry(s.writes[0])
			reuse.Request.GetGrant().Subject, reuse.Err = "bob", apierror.New(apierror.OperationIDReused, "reused")
		}},
		{"reused ID runs", RetryMismatch, func(s *scenario, g *pb.Grant) { s.addRevoke(g).Request.GetRevoke().OperationId = "operation-0" }},
		{"validity is lengthened", WrongWriteResult, func(_ *scenario, g *pb.Grant) { g.ExpiresAt.Seconds++ }},
		{"not_before is not the floor", WrongWriteResult, func(s *scenario, _ *pb.Grant) {
			s.addFutureGrant("bob", "docs")
			s.getLastWrite().Request.GetGrant().NotBefore = nil
		}},
		{"delegation widens", WrongWriteResult, func(s *scenario, g *pb.Grant) { s.addDelegation(g, "bob", "docs/**") }},
		{"delegation is trimmed", WrongWriteResult, func(s *scenario, g *pb.Grant) { s.addDelegation(g, "bob", "docs").ExpiresAt.Seconds-- }},
		{"delegation from a revoked parent", WrongWriteResult, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g)
			s.addDelegation(g, "bob", "docs")
		}},
		{"active parent refused", WrongWriteResult, func(s *scenario, g *pb.Grant) {
			s.now += second
			s.addDelegation(g, "bob", "docs")
			s.getLastWrite().Err = apierror.New(apierror.ParentInactive, "inactive")
		}},
		{"log index is reused", WriteOrder, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g).Result = &pb.WriteResult{Index: 1, TimeFloor: g.NotBefore}
		}},
		{"grant lost at read-back", LostWrite, func(s *scenario, g *pb.Grant) { s.addRead(g).Grant = nil }},
		{
			"grant lost at revoke",
			LostWrite,
			func(s *scenario, g *pb.Grant) { s.addRevoke(g).Err = apierror.New(apierror.GrantNotFound, "no grant") },
		},
		{"revoke lost at read-back", LostWrite, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g)
			s.addRead(g)
		}},
		{"read differs", WrongRead, func(s *scenario, g *pb.Grant) { s.addRead(g).Grant.Resource = "**" }},
		{"read is revoked without a revoke", WrongRead, func(s *scenario, g *pb.Grant) { s.addRead(g).Grant.RevokedIndex = 1 }},
	})
}

func TestVerifyUnknownOutcomes(t *testing.T) {
	addUnknownGrant := func(s *scenario) *pb.Grant {
		g := s.addGrant("bob", "docs")
		s.getLastWrite().Err = errUnknown
		return g
	}
	runCases(t, []verifyCase{
		{"revoke takes effect much later", legal, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g).Err = errUnknown
			s.addAnswer(g, allowed)
			s.addGrant("bob", "docs")
			s.addAnswer(g, allowed)
			s.index++
			s.addAnswer(g, revoked)
		}},
		{"observed revoke is undone at a later index", WrongAllow, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g).Err = errUnknown
			s.addAnswer(g, revoked)
			s.index++
			s.addAnswer(g, allowed)
		}},
		{"observed revoke is missed at an earlier index", WrongAllow, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g).Err = errUnknown
			s.addAnswer(g, revoked).Index = 9
			s.addAnswer(g, allowed).Index = 5
		}},
		{"observed cascade misses a sibling", WrongAllow, func(s *scenario, g *pb.Grant) {
			first, second := s.addDelegation(g, "bob", "docs"), s.addDelegation(g, "carol", "docs")
			s.addRevoke(g).Err = errUnknown
			s.addAnswer(first, revoked)
			s.addAnswer(second, allowed)
		}},
		{"revoke is visible before it is sent", WrongRefusal, func(s *scenario, g *pb.Grant) {
			s.addAnswer(g, revoked).Index = 2
			s.addRevoke(g).Err = errUnknown
		}},
		{"refused revoke takes effect", WrongRefusal, func(s *scenario, g *pb.Grant) {
			s.addRevoke(g).Err = apierror.New(apierror.PermissionDenied, "denied")
			s.addAnswer(g, revoked)
		}},
		{"grant appears", legal, func(s *scenario, _ *pb.Grant) {
			g := addUnknownGrant(s)
			s.addCheck("bob", "docs", noGrant, nil).Index = 1
			s.addAnswer(g, allowed)
			s.addRead(g)
		}},
		{"either of two grants appears", legal, func(s *scenario, _ *pb.Grant) {
			addUnknownGrant(s)
			s.addAnswer(addUnknownGrant(s), allowed)
		}},
		{"observed grant disappears", WrongRefusal, func(s *scenario, _ *pb.Grant) {
			s.addAnswer(addUnknownGrant(s), allowed).Index = 9
			s.addCheck("bob", "docs", noGrant, nil).Index = 5
		}},
		{"one write creates two grants", UnexplainedGrant, func(s *scenario, _ *pb.Grant) {
			g := addUnknownGrant(s)
			s.addRead(g)
			g.GrantId = "second"
			s.addRead(g)
		}},
		{"the first attempt and its retry both run", WrongAllow, func(s *scenario, _ *pb.Grant) {
			g := addUnknownGrant(s)
			s.addRetry(s.getLastWrite()).Result.Grant.GrantId = "second"
			s.addAnswer(g, allowed)
		}},
	})
}

func TestViolationListsOnlyTheCallsInvolved(t *testing.T) {
	s := newScenario()
	g := s.addGrant("alice", "docs")
	s.addGrant("bob", "other")
	s.addRevoke(g).End += second
	s.addAnswer(g, revoked).Node = "b1"
	s.addAnswer(g, allowed).Index = 2

	lines := strings.Split(s.newHistory(Options{}).Verify().Err().Error(), "\n")
	expectedLines := []string{
		"1 violations", "wrong allow: the revocation was visible", `grant grant-1 to "alice"`,
		"revoke grant-1 (operation operation-2): acknowledged at index 3", "[b1] a response proves the release of index 3",
		"ALLOWED at index 2",
	}
	if len(lines) != len(expectedLines) {
		t.Fatalf("report has %d lines, expected %d: %q", len(lines), len(expectedLines), lines)
	}
	for i, expected := range expectedLines {
		if !strings.Contains(lines[i], expected) {
			t.Errorf("line %d = %q, expected it to contain %q", i, lines[i], expected)
		}
	}
}

func TestRetryRepeatsTheRemoval(t *testing.T) {
	s := newScenario()
	s.addRetry(s.addRevoke(s.addGrant("alice", "docs"))).Result.Removal = &pb.Removal{Matched: true}
	if report := s.newHistory(Options{}).Verify(); report.CountByKind[RetryMismatch] != 1 {
		t.Errorf("violations = %v, expected one RetryMismatch", report.CountByKind)
	}
}

func TestRetryAcrossTheUpgradeFromVersion010MayOnlyAddTheRemoval(t *testing.T) {
	for lastRemoval, expectedCount := range map[*pb.Removal]int64{{Matched: true}: 0, {GrantCount: 1}: 1, nil: 1} {
		s := newScenario()
		revoke := s.addRevoke(s.addGrant("alice", "docs"))
		s.addRetry(revoke).Result.Removal = &pb.Removal{Matched: true}
		s.addRetry(revoke).Result.Removal = lastRemoval
		if report := s.newHistory(Options{LacksRemovalReports: true}).Verify(); report.CountByKind[RetryMismatch] != expectedCount {
			t.Errorf("violations with the removal %v = %v, expected %d of RetryMismatch", lastRemoval, report.CountByKind, expectedCount)
		}
	}
}

func TestBaselineLagWidensOnlyTheLowerBound(t *testing.T) {
	for _, test := range []struct {
		earliestOffset, latestOffset Time
		lag                          time.Duration
		isLegal                      bool
	}{
		{-2 * second, 0, 2 * time.Second, true},
		{-3 * second, 0, 2 * time.Second, false},
		{0, second, 2 * time.Second, false},
		{-5 * second, 0, time.Minute, true},
		{-6 * second, 0, time.Minute, false},
	} {
		s := newScenario()
		g := s.addGrant("alice", "docs")
		s.now += 10 * second
		check := s.addAnswer(g, allowed)
		check.Earliest, check.Latest = check.Earliest+test.earliestOffset, check.Latest+test.latestOffset
		recorded := s.newHistory(Options{})
		recorded.AllowBaselineLag(check.Call, test.lag)
		if err := recorded.Verify().Err(); (err == nil) != test.isLegal {
			t.Errorf("%+v: Verify returned %v", test, err)
		}
	}
}
