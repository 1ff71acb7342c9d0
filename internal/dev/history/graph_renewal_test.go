package history

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
)

func TestExpiredAnswerBeforeARenewalIsAViolation(t *testing.T) {
	s, named := newGroupScenario()
	sequencedAt := s.now + 29*second
	s.now += 31 * second
	s.addAnswer(named, pb.Reason_EXPIRED)
	request := &pb.RenewRequest{OperationId: s.newOperationID(), MembershipId: "membership-2"}
	renewal := s.addWrite(&pb.Write{Operation: &pb.Write_Renew{Renew: request}})
	renewal.Start, renewal.Result.TimeFloor = sequencedAt, toTimestamp(sequencedAt)
	renewal.Result.Membership = &pb.Membership{MembershipId: request.MembershipId, ExpiresAt: toTimestamp(s.now + 20*second)}
	if s.newHistory(Options{}).Verify().Err() == nil {
		t.Error("the history is accepted, expected a violation")
	}
}
