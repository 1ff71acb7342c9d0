//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/protocol"
)

// The image has forgotten that it reported the revoke, and the clock of an independent caller confirms its read lease.
func TestKnownIssueImageWithinItsReadLeaseAllowsARevokedGrant(t *testing.T) {
	var target *pb.Grant
	s, resume := takeExactImage(t, Options{Seed: 1, MayFreeze: true, RetainLog: true}, func(s scenario) *machine {
		target = s.requireGrant(s.machines[0], time.Hour)
		s.streamChecks(s.getMachines("c1"), time.Second, ignoreCheck, modeStream)
		s.runFor(time.Second)
		return s.getMachine("c1")
	})
	s.requireRevoke(s.getLeader(), target)
	resume(true)
	// The checks of the image must not fail the verification of the history.
	verified := s.history
	defer func() { s.history = verified }()
	s.history = history.New(history.Options{})
	testutil.ExpectFailure(t, "allowed the revoked grant", func() (err error) {
		s.streamChecks(s.getMachines("c1"), 50*time.Millisecond, func(m *machine, check protocol.Check) {
			if check.Err == nil && check.Decision.Reason == pb.Reason_ALLOWED {
				err = fmt.Errorf("%s allowed the revoked grant", m.name)
			}
		}, modeStream)
		s.runFor(2 * callTimeout)
		return err
	})
}
