package client

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

// answerCheck makes r answer a check that has waited for delay.
func answerCheck(r *replica, check pendingCheck, delay time.Duration) {
	check.callback = func(Decision, error) {}
	s := &checkStream{replica: r, watchdog: time.AfterFunc(time.Hour, func() {})}
	defer s.watchdog.Stop()
	s.messages = []*message{{firstID: 1, queuedAt: readClock() - delay, checks: []pendingCheck{check, check}, unansweredCount: 2}}
	s.removeAnswered(&streamResponse{results: []pb.CheckStreamResult{{Id: 1}}}, nil)
}

// answerHeartbeats makes r answer one heartbeat after each of delays.
func answerHeartbeats(r *replica, delays ...time.Duration) {
	s := &checkStream{replica: r, watchdog: time.AfterFunc(time.Hour, func() {}), answeredHeartbeatCount: initialHeartbeatCount}
	defer s.watchdog.Stop()
	for _, delay := range delays {
		s.heartbeatSentAt = readClock() - delay
		s.receiveHeartbeat(&streamResponse{})
	}
}

func TestNewChecksLeaveASlowReplicaOnlyForSpareCapacity(t *testing.T) {
	overtaken := pendingCheck{isHedged: true, attempts: &attemptSet{}}
	overtaken.attempts.isFinished.Store(true)
	for name, test := range map[string]struct {
		prepareReplicas func(local, remote *replica)
		expectedAddress string
	}{
		"backlog":            {func(local, _ *replica) { answerHeartbeats(local, maxBacklog, maxBacklog) }, "remote"},
		"a hedge was faster": {func(local, _ *replica) { answerCheck(local, overtaken, time.Second) }, "remote"},
		"one pause":          {func(local, _ *replica) { answerHeartbeats(local, time.Second) }, "local"},
		"a wait for a write": {func(local, _ *replica) { answerCheck(local, pendingCheck{isHedged: true}, time.Second) }, "local"},
		"below a round trip": {func(local, _ *replica) { local.observeCongestion(readClock(), maxSpareBacklog) }, "local"},
		"both are slow": {func(local, remote *replica) {
			answerHeartbeats(local, maxBacklog, maxBacklog)
			answerCheck(remote, overtaken, time.Second)
		}, "local"},
		"the other refuses": {func(local, remote *replica) {
			answerHeartbeats(local, maxBacklog, maxBacklog)
			remote.refusal.Store(errSilent)
		}, "local"},
	} {
		f, local, remote := newTestFailover(leaseCheckHedging, false)
		start := readClock()
		test.prepareReplicas(local, remote)
		if address := f.router.selectCheckReplica(start).address; address != test.expectedAddress {
			t.Errorf("%s: a new check goes to %s, expected %s", name, address, test.expectedAddress)
		}
		if f.router.selectCheckReplica(readClock()+2*congestionDuration) != local {
			t.Errorf("%s: checks do not return to the own site", name)
		}
	}
}
