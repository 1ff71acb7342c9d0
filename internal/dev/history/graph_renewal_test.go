package history

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
)

func TestExpiredAnswerBeforeARenewalIsPermittedOnlyDuringAnUpgrade(t *testing.T) {
	for _, spansUpgrade := range []bool{false, true} {
		s, named := newGroupScenario()
		sequencedAt := s.now + 29*second
		s.now += 31 * second
		s.addAnswer(named, pb.Reason_EXPIRED)
		request := &pb.RenewRequest{OperationId: s.newOperationID(), MembershipId: "membership-2"}
		renewal := s.addWrite(&pb.Write{Operation: &pb.Write_Renew{Renew: request}})
		renewal.Start, renewal.Result.TimeFloor = sequencedAt, toTimestamp(sequencedAt)
		renewal.Result.Membership = &pb.Membership{MembershipId: request.MembershipId, ExpiresAt: toTimestamp(s.now + 20*second)}
		if err := s.newHistory(Options{SpansUpgrade: spansUpgrade}).Verify().Err(); (err == nil) != spansUpgrade {
			t.Errorf("SpansUpgrade=%t: error = %v, expected success only across an upgrade", spansUpgrade, err)
		}
	}
}
