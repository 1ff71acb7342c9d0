package client_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	gracePeriod  = client.DefaultSessionGracePeriod
	expiryMargin = client.DefaultSessionExpiryMargin
	// These are the round trips to the replicas a1 and b1 of a sessionFixture.
	localRoundTrip, remoteRoundTrip = 20 * time.Millisecond, 75 * time.Millisecond
)

// sessionFixture is a client with the default timeouts, and two replicas at which one grant allows for an hour.
type sessionFixture struct {
	*testing.T
	fakeAccess
	a1, b1 *fakeReplica
	sdk    *client.Client
	// startedAt is the origin of the durations that the methods take.
	startedAt time.Time
}

func runSessionTest(t *testing.T, test func(*sessionFixture)) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		f := &sessionFixture{T: t}
		cluster.config.CheckTimeout, cluster.config.CallTimeout, cluster.config.DisableRemoteStandby = 0, 0, true
		f.a1 = cluster.addSessionReplica("a1", &f.fakeAccess, localRoundTrip)
		f.b1 = cluster.addSessionReplica("b1", &f.fakeAccess, remoteRoundTrip)
		f.sdk = cluster.newReadyClient()
		f.startedAt = time.Now()
		f.setGrants(time.Hour)
		test(f)
	})
}

// runForDurations runs test once for each of durations.
func runForDurations(t *testing.T, durations []time.Duration, test func(*sessionFixture, time.Duration)) {
	for _, duration := range durations {
		t.Run(duration.String(), func(t *testing.T) { runSessionTest(t, func(f *sessionFixture) { test(f, duration) }) })
	}
}

// setGrants takes the expiry of each valid grant, from the oldest.
func (f *sessionFixture) setGrants(offsets ...time.Duration) {
	var expiries []time.Time
	for _, offset := range offsets {
		expiries = append(expiries, f.startedAt.Add(offset))
	}
	f.setExpiries(expiries...)
}

func (f *sessionFixture) sleepUntil(offset time.Duration) {
	time.Sleep(time.Until(f.startedAt.Add(offset)))
}

func (f *sessionFixture) setPaused(isPaused bool) {
	f.a1.isPaused.Store(isPaused)
	f.b1.isPaused.Store(isPaused)
}

func (f *sessionFixture) startSession() context.Context {
	f.Helper()
	session, cancel, err := f.sdk.StartSession(f.Context(), aliceQuery)
	testutil.RequireNoError(f, err)
	f.Cleanup(cancel)
	return session
}

// continueSession continues from a check that has just named a grant that expires at offset.
func (f *sessionFixture) continueSession(query client.Query, offset time.Duration) (context.Context, context.CancelFunc) {
	now := time.Now()
	decision := client.Decision{Allowed: true, Reason: client.Allowed, ExpiresAt: f.startedAt.Add(offset), Earliest: now, Latest: now}
	return f.sdk.ContinueSession(f.Context(), query, decision, now)
}

func (f *sessionFixture) requireOpenUntil(session context.Context, offset time.Duration) {
	f.Helper()
	f.sleepUntil(offset)
	testutil.RequireNoError(f, context.Cause(session))
}

// requireEnd waits for session to end between two offsets. Its cause must match ErrDenied exactly if expectedReason is a denial's.
func (f *sessionFixture) requireEnd(session context.Context, expectedReason string, minOffset, maxOffset time.Duration) {
	f.Helper()
	select {
	case <-session.Done():
	case <-time.After(maxOffset + time.Minute):
	}
	cause, offset := context.Cause(session), time.Since(f.startedAt)
	if offset < minOffset || offset > maxOffset {
		f.Fatalf("the session lasted until %s with the cause %v, expected an end from %s to %s", offset, cause, minOffset, maxOffset)
	}
	requireReason(f, cause, expectedReason)
	isDenial := expectedReason == "EXPIRED" || expectedReason == "REVOKED"
	testutil.RequireEqual(f, "the cause matches ErrDenied", errors.Is(cause, client.ErrDenied), isDenial)
}

func (f *sessionFixture) requireExpiry(session context.Context, expiry time.Duration) {
	f.Helper()
	f.requireEnd(session, "EXPIRED", expiry-expiryMargin-100*time.Millisecond, expiry-expiryMargin)
}

func TestSessionEndsAtTheMarginBeforeItsLastExpiry(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		f.setGrants(10*time.Second, 20*time.Second)
		session := f.startSession()
		f.requireExpiry(session, 20*time.Second)
		remaining, err := time.ParseDuration(client.AsError(context.Cause(session)).Metadata[client.MetadataExpiresIn])
		testutil.RequireNoError(f, err)
		testutil.RequireEqual(f, "remaining time", remaining.Round(10*time.Millisecond), expiryMargin)
	})
}

func TestSessionFallsBackToTheLongestRemainingGrant(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		f.setGrants(10*time.Second, 11*time.Second, time.Hour)
		session := f.startSession()
		f.sleepUntil(9 * time.Second)
		f.setGrants(10*time.Second, 11*time.Second)
		f.requireExpiry(session, 11*time.Second)
	})
}

func TestSessionExpiresAndContinuesByItsKnownGrantsWhileCutOff(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		f.setGrants(2*time.Second, 4*time.Second)
		session := f.startSession()
		f.setPaused(true)
		f.requireExpiry(session, 4*time.Second)
	})
}

// Writes do not wait for sessions, so the grace period bounds how long a client without a connection misses a revoke.
func TestSessionThatIsCutOffMissesARevokeForAtMostTheGracePeriod(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		const cutOffAt = 20 * time.Second
		session := f.startSession()
		f.requireOpenUntil(session, cutOffAt)
		f.setPaused(true)
		f.setGrants()
		f.requireEnd(session, client.ReasonUnreachable, cutOffAt+gracePeriod-300*time.Millisecond, cutOffAt+gracePeriod)
	})
}

func TestSessionOutlastsAnOutageWithinTheGracePeriod(t *testing.T) {
	for name, setFault := range map[string]func(*sessionFixture, bool){
		"silence": (*sessionFixture).setPaused,
		"refusal": func(f *sessionFixture, isFaulty bool) {
			refusal := map[bool]*apierror.Error{true: apierror.New(apierror.NoQuorum, "no quorum")}[isFaulty]
			f.a1.isPaused.Store(true)
			f.b1.refusal.Store(refusal)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForDurations(t, []time.Duration{time.Second, 2 * time.Second, 3 * time.Second, 4 * time.Second},
				func(f *sessionFixture, outage time.Duration) {
					session := f.startSession()
					f.sleepUntil(time.Second)
					setFault(f, true)
					time.Sleep(outage)
					setFault(f, false)
					f.requireOpenUntil(session, 3*gracePeriod)
				})
		})
	}
}

func TestRevokeEndsASessionWithinASecondAfterAnOutage(t *testing.T) {
	outages := []time.Duration{1200 * time.Millisecond, 1800 * time.Millisecond, 2400 * time.Millisecond, 3 * time.Second}
	runForDurations(t, outages, func(f *sessionFixture, outage time.Duration) {
		session, revokedAt := f.startSession(), time.Second+outage
		f.sleepUntil(time.Second)
		f.a1.isPaused.Store(true)
		f.b1.refusal.Store(apierror.New(apierror.NoQuorum, "no quorum"))
		f.sleepUntil(revokedAt)
		f.b1.refusal.Store(nil)
		f.setGrants()
		f.requireEnd(session, "REVOKED", revokedAt, revokedAt+time.Second)
	})
}

// A client that can make a new connection leaves the stream before the delayed confirmation arrives.
func TestDelayedConfirmationDoesNotProlongTheLease(t *testing.T) {
	for _, acceptsConnections := range []bool{true, false} {
		runSessionTest(t, func(f *sessionFixture) {
			session := f.startSession()
			f.sleepUntil(time.Second)
			if !acceptsConnections {
				f.a1.cluster.network.removeListener(f.a1.address)
			}
			f.a1.sessions.responseDelay.Store(int64(3 * time.Second))
			f.b1.isPaused.Store(true)
			f.sleepUntil(1500 * time.Millisecond)
			f.a1.isPaused.Store(true)
			f.setGrants()
			f.requireEnd(session, client.ReasonUnreachable, gracePeriod, 1500*time.Millisecond+gracePeriod)
		})
	}
}

func TestRevokeEndsASessionWithinASecondWhileItsReplicaIsSilent(t *testing.T) {
	phases := []time.Duration{0, 50 * time.Millisecond, 100 * time.Millisecond, 150 * time.Millisecond}
	runForDurations(t, phases, func(f *sessionFixture, phase time.Duration) {
		session, revokedAt := f.startSession(), 2*time.Second+phase
		f.sleepUntil(revokedAt)
		f.a1.isPaused.Store(true)
		f.setGrants()
		f.requireEnd(session, "REVOKED", revokedAt, revokedAt+time.Second)
	})
}

func TestRevokeEndsASessionWithinASecondAfterManyEarlierFailovers(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		const interval, failoverCount = 4 * time.Second, 6
		session := f.startSession()
		for index := range failoverCount + 1 {
			f.requireOpenUntil(session, time.Duration(index+1)*interval)
			f.a1.isPaused.Store(index%2 == 0)
			f.b1.isPaused.Store(index%2 == 1)
		}
		f.setGrants()
		const revokedAt = (failoverCount + 1) * interval
		f.requireEnd(session, "REVOKED", revokedAt, revokedAt+time.Second)
	})
}

func TestSessionEndsEarlierAfterTheClientsClockHasStoodStill(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		session := f.startSession()
		f.sleepUntil(time.Second)
		f.clockOffset.Store(int64(time.Hour - 3*time.Second))
		f.requireExpiry(session, 3*time.Second)
	})
}

func TestSessionEndsByTheUpperBoundOfACoveredStep(t *testing.T) {
	const step = 4 * time.Second
	for isUndone, expectedExpiry := range map[bool]time.Duration{false: 10*time.Second - step, true: 10 * time.Second} {
		runSessionTest(t, func(f *sessionFixture) {
			f.setGrants(10 * time.Second)
			session := f.startSession()
			f.sleepUntil(2 * time.Second)
			f.coveredStep.Store(int64(step))
			if f.sleepUntil(4 * time.Second); isUndone {
				f.coveredStep.Store(0)
			}
			f.requireExpiry(session, expectedExpiry)
		})
	}
}

var lastMoments = []time.Duration{0, time.Millisecond, 30 * time.Millisecond, 90 * time.Millisecond, 200 * time.Millisecond}

func TestSessionThatStartsJustBeforeATakeoverContinues(t *testing.T) {
	runForDurations(t, lastMoments, func(f *sessionFixture, remaining time.Duration) {
		f.setGrants(remaining, time.Hour)
		session, _ := f.continueSession(aliceQuery, remaining)
		f.requireOpenUntil(session, 2*gracePeriod)
	})
}

func TestSessionThatStartsJustBeforeTheLastExpiryEnds(t *testing.T) {
	runForDurations(t, lastMoments, func(f *sessionFixture, remaining time.Duration) {
		f.setGrants(remaining)
		session, _ := f.continueSession(aliceQuery, remaining)
		returnedAt := time.Since(f.startedAt)
		testutil.RequireEqual(f, "the session has started", session.Err() == nil, returnedAt < remaining)
		f.requireEnd(session, "EXPIRED", 0, max(returnedAt, remaining))
	})
}

// A check names one grant. If no replica answers after it, the client cannot know of a longer one.
func TestExpiryBeforeAnyEvaluationIsNoDenial(t *testing.T) {
	runForDurations(t, []time.Duration{0, 2 * time.Second}, func(f *sessionFixture, remaining time.Duration) {
		f.setPaused(true)
		session, _ := f.continueSession(aliceQuery, remaining)
		f.requireEnd(session, client.ReasonDecisionPending, 0, max(time.Since(f.startedAt), remaining-expiryMargin))
	})
}

func TestSilentReplicaDoesNotHideATakeover(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		f.setGrants(2*time.Second, time.Hour)
		f.a1.isPaused.Store(true)
		session, _ := f.continueSession(aliceQuery, 2*time.Second)
		f.requireOpenUntil(session, 2*gracePeriod)
	})
}

func TestTakeoverOfManyQueriesEndsNoSessionAtSlowReplicas(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		const remaining = 6 * time.Second
		f.setGrants(remaining, time.Hour)
		f.a1.sessions.responseDelay.Store(int64(time.Second))
		f.b1.sessions.responseDelay.Store(int64(time.Second))
		sessions := make([]context.Context, 1000)
		for index := range sessions {
			sessions[index], _ = f.continueSession(client.Query{Subject: "user:alice", Action: "read", Resource: strconv.Itoa(index)}, remaining)
		}
		for _, session := range sessions {
			f.requireOpenUntil(session, 3*remaining)
		}
	})
}

func TestSuspensionOfTheCallerEndsOnlyItsOwnSessionAtOnce(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		own := f.startSession()
		other, _ := f.continueSession(client.Query{Subject: "user:bob", Action: "read", Resource: "logs"}, time.Hour)
		f.sleepUntil(time.Second)
		refusal := apierror.New(apierror.Unauthenticated, "the caller is suspended")
		refusal.Metadata = map[string]string{apierror.MetadataSuspendedSubject: aliceQuery.Subject}
		f.a1.refusal.Store(refusal)
		f.b1.refusal.Store(refusal)
		f.requireEnd(own, "REVOKED", time.Second, 1250*time.Millisecond)
		f.requireEnd(other, client.ReasonUnauthenticated, gracePeriod, time.Second+gracePeriod)
	})
}

func TestSessionPollsWhileNoReplicaAcceptsIt(t *testing.T) {
	for name, setRefused := range map[string]func(*sessionFixture, *fakeReplica, bool){
		"version 0.4.0": func(f *sessionFixture, r *fakeReplica, isRefused bool) {
			r.sessions.access.Store(map[bool]*fakeAccess{false: &f.fakeAccess}[isRefused])
		},
		"memory limit": func(_ *sessionFixture, r *fakeReplica, isRefused bool) {
			r.sessions.registrationRefusal.Store(map[bool]*apierror.Error{true: apierror.New(apierror.Overloaded, "full")}[isRefused])
		},
	} {
		runTest := func(behavior string, test func(*sessionFixture, context.Context)) {
			t.Run(fmt.Sprint(name, ", ", behavior), func(t *testing.T) {
				runSessionTest(t, func(f *sessionFixture) {
					setRefused(f, f.a1, true)
					setRefused(f, f.b1, true)
					f.setGrants(20 * time.Second)
					session := f.startSession()
					f.requireOpenUntil(session, 19*time.Second)
					f.setGrants(40 * time.Second)
					f.requireOpenUntil(session, 30*time.Second)
					test(f, session)
				})
			})
		}
		runTest("revoke", func(f *sessionFixture, session context.Context) {
			f.setGrants()
			f.requireEnd(session, "REVOKED", 30*time.Second, 31*time.Second)
		})
		runTest("expiry", func(f *sessionFixture, session context.Context) {
			f.requireExpiry(session, 40*time.Second)
		})
		runTest("takeover", func(f *sessionFixture, session context.Context) {
			f.setGrants(40*time.Second, 50*time.Second)
			f.requireExpiry(session, 50*time.Second)
		})
		runTest("end of the refusal", func(f *sessionFixture, session context.Context) {
			setRefused(f, f.a1, false)
			f.setGrants(40*time.Second, time.Hour)
			f.sleepUntil(38 * time.Second)
			checkCount := f.a1.checkCount.Load()
			f.requireOpenUntil(session, time.Minute)
			testutil.RequireEqual(f, "check count", f.a1.checkCount.Load(), checkCount)
		})
	}
}

func TestSessionUsesTheUpgradedReplicaAndPollsWhileThatIsSilent(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		f.a1.sessions.access.Store(nil)
		f.setGrants(10*time.Second, time.Hour)
		session := f.startSession()
		f.requireOpenUntil(session, 20*time.Second)
		testutil.RequireEqual(f, "check count", f.a1.checkCount.Load(), 1)
		f.b1.isPaused.Store(true)
		f.setGrants()
		f.requireEnd(session, "REVOKED", 20*time.Second, 21*time.Second)
	})
}

func TestOnlyRunningSessionsAreRegistered(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		runSession := func(duration time.Duration) {
			_, cancel := f.continueSession(aliceQuery, time.Hour)
			time.Sleep(duration)
			cancel()
			time.Sleep(time.Second)
		}
		runSession(150 * time.Millisecond)
		testutil.RequireEqual(f, "stream count after a short session", f.a1.sessions.streamCount.Load(), 0)
		runSession(time.Second)
		runSession(time.Second)
		testutil.RequireEqual(f, "registered session count", f.a1.sessions.sessionCount.Load(), 0)
		testutil.RequireEqual(f, "stream count after two long sessions", f.a1.sessions.streamCount.Load(), 1)
		time.Sleep(time.Minute)
		runSession(time.Second)
		testutil.RequireEqual(f, "stream count after an idle minute", f.a1.sessions.streamCount.Load(), 2)
		testutil.RequireEqual(f, "registration count", f.a1.sessions.registrationCount.Load(), 3)
	})
}

func TestSessionsBackOffFromReplicasThatFallSilent(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		f.a1.sessions.ignoresRegistrations, f.b1.sessions.ignoresRegistrations = true, true
		f.requireOpenUntil(f.startSession(), gracePeriod)
		if count := f.a1.sessions.registrationCount.Load() + f.b1.sessions.registrationCount.Load(); count > 7 {
			f.Fatalf("the session was registered %d times, expected at most 7", count)
		}
	})
}

func TestInvalidQueryEndsOnlyItsOwnSession(t *testing.T) {
	runSessionTest(t, func(f *sessionFixture) {
		valid := f.startSession()
		invalid, _ := f.continueSession(client.Query{Subject: "\xff"}, time.Hour)
		f.requireEnd(invalid, client.ReasonInvalidArgument, 0, time.Second)
		f.requireOpenUntil(valid, 2*gracePeriod)
	})
}
