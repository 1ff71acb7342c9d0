package history

import (
	"testing"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
)

// addLongGrant issues "read" on "docs" to bob for a day.
func (s *scenario) addLongGrant() *pb.Grant {
	g := s.addGrant("bob", "docs")
	ttl := 24 * retention
	g.ExpiresAt = toTimestamp(toTime(g.NotBefore) + ttl)
	s.getLastWrite().Request.GetGrant().Ttl = durationpb.New(g.ExpiresAt.AsTime().Sub(g.NotBefore.AsTime()))
	return g
}

func TestVerifyRetentionAfterARevokeWithAnUnknownOutcome(t *testing.T) {
	addUnknownRevoke := func(s *scenario) *pb.Grant {
		g := s.addLongGrant()
		s.addRevoke(g).Err = errUnknown
		s.now += 2 * retention
		s.addGrant("carol", "docs")
		return g
	}
	runCases(t, []verifyCase{
		{"purge", legal, func(s *scenario, _ *pb.Grant) {
			g := addUnknownRevoke(s)
			s.addCheck("bob", "docs", noGrant, nil)
			s.addRead(g).Grant = nil
		}},
		{"purge an hour after the last allow", legal, func(s *scenario, _ *pb.Grant) {
			s.addAnswer(addUnknownRevoke(s), allowed)
			s.now += retention
			s.addGrant("carol", "docs")
			s.addCheck("bob", "docs", noGrant, nil)
		}},
		{"allow after a denial", WrongAllow, func(s *scenario, _ *pb.Grant) {
			g := addUnknownRevoke(s)
			s.addAnswer(g, revoked)
			s.addAnswer(g, allowed)
		}},
		{"no grant just after an allow", WrongReason, func(s *scenario, _ *pb.Grant) {
			s.addAnswer(addUnknownRevoke(s), allowed)
			s.addGrant("carol", "docs")
			s.addCheck("bob", "docs", noGrant, nil)
		}},
		{"not found just after an allow", LostWrite, func(s *scenario, _ *pb.Grant) {
			g := addUnknownRevoke(s)
			s.addAnswer(g, allowed)
			s.addRead(g).Grant = nil
		}},
		{"no grant before the revoke", WrongRefusal, func(s *scenario, _ *pb.Grant) {
			g := s.addLongGrant()
			s.now += 2 * retention
			s.addCheck("bob", "docs", noGrant, nil)
			s.addRevoke(g).Err = errUnknown
		}},
	})
}
