package sim

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/replica/witness"
)

// voterCount is the number of voters of every scripted scenario that sets no Options.VoterCount.
const voterCount = model.DefaultVoterCount

var productionQuery = model.Query{Subject: "user:alice", Action: action, Resource: "db/production"}

// defaultFirstSyncLeaseIndex is 0 outside TestWithoutSyncLeases.
var defaultFirstSyncLeaseIndex uint64

// usesDefaultSettings is true only within TestRecoveryWithDefaultSettings.
var usesDefaultSettings bool

// scenario is a ready cluster under a script. Its history is verified when the test ends.
type scenario struct {
	*cluster
	t *testing.T
	// hasConstantIssueTime gives every recovery certificate the same NotBefore.
	hasConstantIssueTime bool
	// afterConsent, if set, runs once the operator has accepted a data loss.
	afterConsent func()
	// acceptanceRequest, which may be nil, is the request that accepts a data loss.
	acceptanceRequest *pb.AcceptDataLossRequest
}

func newScenario(t *testing.T, options Options) scenario {
	t.Helper()
	cryptotest.SetGlobalRandom(t, options.Seed)
	options.FirstSyncLeaseIndex = cmp.Or(options.FirstSyncLeaseIndex, defaultFirstSyncLeaseIndex)
	options.MayRestoreSnapshots = options.MayRestoreSnapshots || usesDefaultSettings
	if *traceRuns {
		options.Trace = os.Stdout
	}
	s := scenario{cluster: newCluster(options), t: t}
	t.Cleanup(func() {
		s.waitForCalls()
		if err := s.verifyRun(); err != nil {
			t.Error(err)
		}
	})
	s.requireReady(s.machines...)
	// The restart wait of the first boot ends, and the leader moves to the best site.
	s.runFor(5 * time.Second)
	if usesDefaultSettings {
		s.runOperator()
	}
	return s
}

// runWithSeveralSeeds is for a scenario whose race depends on which node leads, or on the phases of the timers.
func runWithSeveralSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { test(t, seed) })
	}
}

// runWithAndWithoutVMClock is for a rule whose absence the distrust of a rebooted node would mask.
func runWithAndWithoutVMClock(t *testing.T, test func(t *testing.T, hasVMClock bool)) {
	for _, hasVMClock := range []bool{false, true} {
		t.Run(fmt.Sprint("VMClock=", hasVMClock), func(t *testing.T) { test(t, hasVMClock) })
	}
}

func (s scenario) requireReady(machines ...*machine) {
	s.t.Helper()
	if !s.waitUntilReady(machines) {
		s.t.FailNow()
	}
}

func (s scenario) getMachines(names ...string) []*machine {
	var machines []*machine
	for _, name := range names {
		machines = append(machines, s.findMachines(name)[0])
	}
	return machines
}

func (s scenario) getMachine(name string) *machine { return s.getMachines(name)[0] }

func (s scenario) getOthers(excluded ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return slices.Contains(excluded, m) })
}

func (s scenario) getLeader() *machine { return s.getMachine(s.machines[0].getStatus().Leader) }

// requireWrite retries request through m until it is acknowledged, as a client would.
func (s scenario) requireWrite(m *machine, request *pb.Write) *pb.WriteResult {
	s.t.Helper()
	for deadline := s.now + recoveryTimeout; ; s.runFor(100 * time.Millisecond) {
		result, failure := s.writeAndWait(m, request)
		if failure == nil {
			return result
		}
		if !failure.IsRetryable() || s.now > deadline {
			s.t.Fatalf("write through %s: %v", m.name, failure)
		}
	}
}

func (s scenario) requireGrant(m *machine, ttl time.Duration) *pb.Grant {
	s.t.Helper()
	return s.requireWrite(m, newGrantWrite(s.newOperationID(), productionQuery, ttl)).Grant
}

func (s scenario) requireRevoke(m *machine, target *pb.Grant) {
	s.t.Helper()
	s.requireWrite(m, newRevokeWrite(s.newOperationID(), target.GrantId))
}

func (s scenario) expectReasonAt(machines []*machine, expected pb.Reason) {
	for _, m := range machines {
		s.expectReason(m, productionQuery, expected)
	}
}

// streamChecks checks productionQuery at each of machines every 10 ms for duration, in the given modes or all.
func (s scenario) streamChecks(machines []*machine, duration time.Duration, verify func(*machine, protocol.Check), modes ...checkMode) {
	if len(modes) == 0 {
		modes = []checkMode{modeUnary, modeQuorum, modeStream}
	}
	for offset := time.Duration(0); offset < duration; offset += 10 * time.Millisecond {
		s.scheduleEvent(offset, func() {
			for _, m := range machines {
				s.clients.sendCheck(m, productionQuery, drawElement(s.cluster, modes), func(check protocol.Check) { verify(m, check) })
			}
		})
	}
}

func ignoreCheck(*machine, protocol.Check) {}

func ignoreResult(protocol.Check) {}

func ignoreWrite(*pb.WriteResult, *apierror.Error) {}

func (s scenario) expectUndecided(m *machine, check protocol.Check) {
	if check.Err == nil {
		s.recordFailure("%s answered %v, expected that it cannot decide", m.name, check.Decision.Reason)
	}
}

func (s scenario) expectAllowed(m *machine, check protocol.Check) {
	if check.Err != nil || check.Decision.Reason != pb.Reason_ALLOWED {
		s.recordFailure("%s answered %v with error %v, expected ALLOWED", m.name, check.Decision.Reason, check.Err)
	}
}

func (s scenario) expectWriteFailure(m *machine, request *pb.Write, expectedReasons ...string) {
	s.t.Helper()
	if _, failure := s.writeAndWait(m, request); failure == nil || !slices.Contains(expectedReasons, failure.Reason) {
		s.t.Fatalf("write through %s returned error %v, expected one of %v", m.name, failure, expectedReasons)
	}
}

var unavailableReasons = []string{apierror.NoQuorum, apierror.Recovering, apierror.OutcomeUnknown}

func (s scenario) setAllWitnessFaults(fault witness.Fault) {
	for _, m := range s.machines {
		m.setWitnessFault(fault)
	}
}
