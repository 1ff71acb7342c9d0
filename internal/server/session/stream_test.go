package session

import (
	"strconv"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

func listRegistrations(firstID, count int) (registrations []*pb.SessionRegistration) {
	for id := firstID; id < firstID+count; id++ {
		registrations = append(registrations, newRegistration(id, "alice", "docs/"+strconv.Itoa(id)))
	}
	return registrations
}

// openSessions returns a stream of caller with confirmed sessions of alice, whose IDs start at 1, and their grant.
func (f *fixture) openSessions(caller string, sessionCount int) (*fakeStream, *pb.Grant) {
	grant := f.IssueGrant("alice", time.Hour)
	f.acknowledgeWrites()
	s := f.openStream(caller)
	s.sendRequest(listRegistrations(1, sessionCount)...)
	s.requireCounts(sessionCount, 1)
	s.requireReason(sessionCount, pb.Reason_ALLOWED)
	return s, grant
}

func TestConfirmationFollowsTheUpdatesOfEveryAcknowledgedWrite(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		const sessionCount = 5 * sliceSessionCount
		s, grant := f.openSessions("alice", sessionCount)
		// Registrations are queued only after the proof, so this count does not depend on the order in which the stream selects events.
		testutil.RequireEqual(f, "updates before the confirmation", s.confirmedUpdateCount, sessionCount)
		f.ExpectWrite("admin", f.NewRevoke(grant), statetest.Succeeded)
		f.acknowledgeWrites()
		advanceTime(time.Second)
		s.requireCounts(sessionCount, 1)
		s.sendRequest()
		s.requireCounts(2*sessionCount, 2)
		testutil.RequireEqual(f, "updates before the confirmation", s.confirmedUpdateCount, 2*sessionCount)
		testutil.RequireEqual(f, "registered session count", f.hub.GetSessionCount(), 0)
	})
}

func TestRequestDoesNotShareAProofThatHasStarted(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		s, grant := f.openSessions("alice", 1)
		f.replica.editState(func() { f.replica.roundTrip = time.Second })
		f.openStream("bob").sendRequest()
		f.ExpectWrite("admin", f.NewRevoke(grant), statetest.Succeeded)
		f.acknowledgeWrites()
		s.sendRequest()
		advanceTime(3 * time.Second)
		s.requireCounts(2, 2)
	})
}

func TestStreamsShareTheirProofs(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.replica.editState(func() { f.replica.roundTrip = time.Second })
		var streams []*fakeStream
		for range 100 {
			streams = append(streams, f.openStream("alice"))
			streams[len(streams)-1].sendRequest()
		}
		advanceTime(time.Minute)
		for _, s := range streams {
			s.requireCounts(0, 1)
		}
		testutil.RequireEqual(f, "read count", f.replica.readCount.Load(), 2)
	})
}

func TestReplicaThatCannotProveItsStateConfirmsNothing(t *testing.T) {
	for reason, injectFault := range map[string]func(*fakeReplica){
		apierror.NoQuorum:             func(r *fakeReplica) { r.readFailure = apierror.New(apierror.NoQuorum, "the replica is cut off") },
		apierror.ClockEvidenceMissing: func(r *fakeReplica) { r.interval.Latest = model.MaxTime },
	} {
		t.Run(reason, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				s, _ := f.openSessions("alice", 1)
				f.replica.editState(func() { injectFault(f.replica) })
				s.sendRequest()
				s.requireEnd(reason)
				s.requireCounts(1, 1)
			})
		})
	}
}

func TestReplacedStateEndsTheStreams(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		s, grant := f.openSessions("alice", 1)
		f.ExpectWrite("admin", f.NewRevoke(grant), statetest.Succeeded)
		f.ExpectStoredCheck("alice", "docs/1", pb.Reason_REVOKED)
		f.replicateWrites()
		s.requireEnd(apierror.Recovering)
		s = f.openStream("alice")
		s.sendRequest(listRegistrations(1, 1)...)
		s.requireReason(1, pb.Reason_REVOKED)
	})
}

func TestSessionOfAnotherSubjectNeedsTheCheckerRoleThroughout(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		s, grant := f.openSessions("checker", 1)
		f.ExpectWrite("admin", f.NewRemoveRole("checker", "checker"), statetest.Succeeded)
		f.ExpectWrite("admin", f.NewRevoke(grant), statetest.Succeeded)
		f.replicateWrites()
		s.requireEnd(apierror.PermissionDenied)
		s.requireCounts(1, 1)
		s = f.openStream("checker")
		s.sendRequest(newRegistration(1, "alice", "docs/a"), newRegistration(2, "checker", "docs/a"))
		testutil.RequireEqual(f, "refusal", s.getUpdate(1).GetError().GetReason(), apierror.PermissionDenied)
		s.requireReason(2, pb.Reason_NO_GRANT)
	})
}

func TestStreamEndsWithItsCredential(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		suspended, _ := f.openSessions("alice", 1)
		expiring, _ := f.openSessions("checker", 1)
		expiring.caller.NotAfterUnixNanos = int64(f.Now)
		expiring.sendRequest()
		expiring.requireEnd(apierror.Unauthenticated)
		f.ExpectWrite("admin", f.NewSuspension("alice"), statetest.Succeeded)
		f.replicateWrites()
		suspended.requireEnd(apierror.Unauthenticated)
	})
}

func TestInvalidRegistrationsAreRefused(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		s, _ := f.openSessions("alice", 1)
		quorum := newRegistration(4, "alice", "docs/a")
		quorum.Check.Consistency = pb.Consistency_CONSISTENCY_QUORUM
		s.sendRequest(&pb.SessionRegistration{Id: 2}, newRegistration(3, "alice", "docs//a"), quorum, newRegistration(5, "alice", "docs/a"))
		for id := 2; id <= 4; id++ {
			testutil.RequireEqual(f, "refusal", s.getUpdate(id).GetError().GetReason(), apierror.InvalidArgument)
		}
		s.requireReason(5, pb.Reason_ALLOWED)
		s.sendRequest(listRegistrations(1, 1)...)
		s.requireEnd(apierror.InvalidArgument)
		s = f.openStream("alice")
		s.sendRequest(listRegistrations(1, model.MaxSessionRegistrationCount+1)...)
		s.requireEnd(apierror.LimitExceeded)
	})
}

func TestCallerRegistersOnlyWithinItsShareOfTheMemory(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		const count = model.MaxSessionRegistrationCount
		s, _ := f.openSessions("alice", count)
		s.sendRequest(listRegistrations(count+1, count)...)
		s.requireReason(count+1, pb.Reason_ALLOWED)
		testutil.RequireEqual(f, "refusal", s.getUpdate(2*count).GetError().GetReason(), apierror.Overloaded)
		f.openSessions("checker", 1)
		request := &pb.SessionStreamRequest{Registrations: listRegistrations(2*count, 1)}
		for id := range uint64(100) {
			request.RemovedIds = append(request.RemovedIds, id)
		}
		s.requests <- request
		close(s.requests)
		advanceTime(pollInterval)
		s.requireReason(2*count, pb.Reason_ALLOWED)
		s.requireEnd(statetest.Succeeded)
	})
}
