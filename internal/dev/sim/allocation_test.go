package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/clock"
)

func TestChecksUnderALeaseDoNotAllocate(t *testing.T) {
	for _, mayFreeze := range []bool{false, true} {
		t.Run(fmt.Sprint("MayFreeze=", mayFreeze), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: mayFreeze, HasVMClock: mayFreeze})
			m := s.machines[0]
			newQuery := func(subject string) model.Query {
				return model.Query{Subject: subject, Action: action, Resource: "wiki"}
			}
			s.requireWrite(m, newGrantWrite(s.newOperationID(), newQuery("ALLOWED"), time.Hour))
			s.requireWrite(m, newGrantWrite(s.newOperationID(), newQuery("EXPIRED"), time.Second))
			s.requireRevoke(m, s.requireWrite(m, newGrantWrite(s.newOperationID(), newQuery("REVOKED"), time.Hour)).Grant)
			future := newGrantWrite(s.newOperationID(), newQuery("NOT_YET_VALID"), time.Hour)
			future.GetGrant().NotBefore = s.getTrueTime().Add(time.Minute).ToProto()
			s.requireWrite(m, future)

			// A caller timebase is usable once a round has followed its first stamp.
			node, timebase := m.process.node, &clock.CallerTimebase{}
			for range 20 {
				node.ObserveCaller(timebase, int64(s.now))
				s.runFor(100 * time.Millisecond)
			}

			// Each subject is the name of its expected reason. The 40 checks span several groups of lookups.
			var undecided []protocol.Check
			for _, reason := range []pb.Reason{
				pb.Reason_ALLOWED, pb.Reason_EXPIRED, pb.Reason_REVOKED, pb.Reason_NOT_YET_VALID, pb.Reason_NO_GRANT,
			} {
				undecided = append(undecided, slices.Repeat([]protocol.Check{{Query: newQuery(reason.String())}}, 8)...)
			}
			caller, checks := newCaller(adminSubject), slices.Clone(undecided)
			allocationCount := testing.AllocsPerRun(100, func() {
				copy(checks, undecided)
				batch := protocol.CheckBatch{Caller: caller, Checks: checks}
				if mayFreeze {
					batch.Stamp = node.ObserveCaller(timebase, int64(s.now))
				}
				// No simulated time passes, so only a lease can decide the checks.
				if !node.TryChecks(&batch) {
					t.Fatal("TryChecks = false, expected a decision under the lease")
				}
			})
			if allocationCount != 0 {
				t.Errorf("TryChecks made %v allocations, expected 0", allocationCount)
			}
			for _, check := range checks {
				if check.Err != nil || check.Decision.Reason.String() != check.Query.Subject {
					t.Errorf("reason = %v with error %v, expected %s", check.Decision.Reason, check.Err, check.Query.Subject)
				}
			}
		})
	}
}
