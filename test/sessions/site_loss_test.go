//go:build integration

package sessions

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

var (
	sessionCountFlag = flag.Int("session-count", 20_000, "the sessions of BenchmarkSiteLoss")
	replicaCoresFlag = flag.Int("replica-cores", 0, "the CPUs of each replica of BenchmarkSiteLoss, from CPU 0 on; 0 pins none")
	loadFlag         = flag.String("load", "--grants 20000 --check-rate 4000 --write-rate 100",
		`the flags of the "grantd bench" that loads the cluster of BenchmarkSiteLoss`)
)

// siteFaults lose the nodes of one site. Its clients keep running, so their sessions must move to another site.
var siteFaults = map[string]func(*devcluster.Cluster, context.Context, string) error{
	"kill": (*devcluster.Cluster).Kill, "pause": (*devcluster.Cluster).Pause,
}

// plannedSession is a session with a query of its own, and what happens to its access.
type plannedSession struct {
	query client.Query
	// expiresAt, unless zero, is the end of the older grant. With hasLongGrant, a newer one allows for an hour.
	expiresAt    time.Time
	hasLongGrant bool
	// revokeAt, unless zero, is when the long grant is revoked.
	revokeAt time.Time

	longGrantID             string
	ctx                     context.Context
	ended                   sync.WaitGroup
	acknowledgedAt, endedAt time.Time
}

// planSessions spreads revokes, expiries and takeovers evenly over duration from start. Each has a tenth of the sessions.
func (f *fixture) planSessions(count int, start time.Time, duration time.Duration) (sessions []*plannedSession) {
	for index := range count {
		s := &plannedSession{hasLongGrant: true}
		s.query = client.Query{Subject: fmt.Sprint("session-user:", index), Action: "read", Resource: fmt.Sprint(f.name, "/", index)}
		switch eventAt := start.Add(duration * time.Duration(index) / time.Duration(count)); index % 10 {
		case 0:
			s.revokeAt = eventAt
		case 1:
			s.expiresAt, s.hasLongGrant = eventAt, false
		case 2:
			s.expiresAt = eventAt
		case 3: // The session must return to the older grant's expiry.
			s.revokeAt, s.expiresAt = eventAt, eventAt.Add(client.DefaultSessionGracePeriod)
		}
		sessions = append(sessions, s)
	}
	return sessions
}

func (f *fixture) createPlannedGrants(sessions []*plannedSession) {
	for chunk := range slices.Chunk(sessions, 2000) {
		request, owners := &pb.BatchWriteRequest{}, []*plannedSession(nil)
		addGrant := func(s *plannedSession, expiresAt time.Time) {
			grant := &pb.GrantRequest{
				Subject: s.query.Subject, Resource: s.query.Resource, Actions: []string{s.query.Action}, ExpiresAt: timestamppb.New(expiresAt),
			}
			request.Writes, owners = append(request.Writes, &pb.Write{Operation: &pb.Write_Grant{Grant: grant}}), append(owners, s)
		}
		for _, s := range chunk {
			if !s.expiresAt.IsZero() {
				addGrant(s, s.expiresAt)
			}
			if s.hasLongGrant {
				addGrant(s, time.Now().Add(time.Hour))
			}
		}
		response, err := f.admin.BatchWrite(f.t.Context(), request)
		harness.RequireNoError(f.t, err)
		for index, result := range response.GetResults() {
			testutil.RequireEqual(f.t, "error of a grant", result.GetError().GetMessage(), "")
			owners[index].longGrantID = result.GetGrant().GetGrantId()
		}
	}
}

// startPlannedSessions uses one client in each site, with the default settings.
func (f *fixture) startPlannedSessions(sessions []*plannedSession) {
	var clients []*client.Client
	for _, site := range []string{"a", "b", "c"} {
		sdk, err := f.cluster.NewClient(site, f.credentials)
		harness.RequireNoError(f.t, err)
		f.t.Cleanup(func() { _ = sdk.Close() })
		clients = append(clients, sdk)
	}
	var group errgroup.Group
	group.SetLimit(512)
	for index, s := range sessions {
		group.Go(func() (err error) {
			if s.ctx, _, err = clients[index%len(clients)].StartSession(f.t.Context(), s.query); err == nil {
				s.ended.Go(func() {
					<-s.ctx.Done()
					s.endedAt = time.Now()
				})
			}
			return err
		})
	}
	harness.RequireNoError(f.t, group.Wait())
}

// siteLossResult has sorted times from the acknowledgement of each revoke, and from each expiry, to the end of its session.
type siteLossResult struct{ revokeDelays, expiryDelays []time.Duration }

// runSiteLoss loses the leader's site after a third of duration. It fails the test if a session ends without a cause or for another.
func (f *fixture) runSiteLoss(faultName string, sessionCount int, duration time.Duration) siteLossResult {
	ctx, start := f.t.Context(), time.Now().Add(4*time.Second+time.Duration(sessionCount)*time.Millisecond)
	sessions := f.planSessions(sessionCount, start, duration)
	f.createPlannedGrants(sessions)
	f.startPlannedSessions(sessions)
	leader, err := f.cluster.GetLeader(ctx)
	harness.RequireNoError(f.t, err)
	var group errgroup.Group
	for _, name := range f.cluster.ListNodeNames() {
		if name[0] == leader[0] {
			group.Go(func() error {
				time.Sleep(time.Until(start.Add(duration / 3)))
				return siteFaults[faultName](f.cluster, ctx, name)
			})
		}
	}
	for _, s := range sessions {
		if !s.revokeAt.IsZero() {
			time.Sleep(time.Until(s.revokeAt))
			group.Go(func() error {
				_, err := f.admin.Revoke(ctx, &pb.RevokeRequest{GrantId: s.longGrantID})
				s.acknowledgedAt = time.Now()
				return err
			})
		}
	}
	harness.RequireNoError(f.t, group.Wait())
	time.Sleep(time.Until(start.Add(duration + client.DefaultSessionGracePeriod + time.Second)))
	return f.verifyPlannedSessions(sessions)
}

func (f *fixture) verifyPlannedSessions(sessions []*plannedSession) (result siteLossResult) {
	var failures []error
	for _, s := range sessions {
		cause, isRevoked := context.Cause(s.ctx), !s.revokeAt.IsZero()
		if cause != nil {
			s.ended.Wait()
		}
		switch isValid := s.hasLongGrant && !isRevoked; {
		case isValid && cause == nil:
		case isValid || !errors.Is(cause, client.ErrDenied) || s.endedAt.Before(s.revokeAt) || s.expiresAt.Sub(s.endedAt) > time.Second:
			failures = append(failures, fmt.Errorf("the session of %s has the cause %w at %s", s.query.Subject, cause, s.endedAt))
		case s.expiresAt.IsZero():
			result.revokeDelays = append(result.revokeDelays, s.endedAt.Sub(s.acknowledgedAt))
		default:
			result.expiryDelays = append(result.expiryDelays, s.endedAt.Sub(s.expiresAt))
		}
	}
	if len(failures) > 0 {
		f.t.Fatalf("%d of %d sessions did not follow their access; %v", len(failures), len(sessions), failures[0])
	}
	slices.Sort(result.revokeDelays)
	slices.Sort(result.expiryDelays)
	return result
}

func TestSessionsFollowTheirAccessThroughTheLossOfASite(t *testing.T) {
	harness.RunInParallel(t)
	options := devcluster.Options{RoundTrips: harness.ShortRoundTrips, MayFreeze: true}
	newFixture(t, harness.StartCluster(t, options)).runSiteLoss("pause", 300, 3*time.Second)
}

// BenchmarkSiteLoss measures sessions while a loaded cluster loses a site. It fails if a session outlasts
// its expiry, or if over 1% of the revoked ones end more than 100 ms after the acknowledgement. Use -benchtime 1x.
func BenchmarkSiteLoss(b *testing.B) {
	const duration, maxRevokeDelay = 30 * time.Second, 100 * time.Millisecond
	for _, name := range []string{"continuous/kill", "continuous/pause", "may-freeze/kill", "may-freeze/pause"} {
		b.Run(name, func(b *testing.B) {
			hostClock, faultName, _ := strings.Cut(name, "/")
			f := newFixture(b, harness.StartCluster(b, devcluster.Options{
				RoundTrips: devcluster.DefaultRoundTrips, MayFreeze: hostClock == "may-freeze", CoresPerReplica: *replicaCoresFlag,
			}))
			load := f.startLoad(duration + 15*time.Second + time.Duration(*sessionCountFlag)*time.Millisecond)
			result := f.runSiteLoss(faultName, *sessionCountFlag, duration)
			reportPercentile := func(unit string, delays []time.Duration, percent int) time.Duration {
				delay := delays[(len(delays)-1)*percent/100]
				b.Logf("%s: %s", unit, delay.Round(time.Millisecond))
				return delay
			}
			reportPercentile("median end after a revoke's acknowledgement", result.revokeDelays, 50)
			reportPercentile("latest end after a revoke's acknowledgement", result.revokeDelays, 100)
			if reportPercentile("99th percentile", result.revokeDelays, 99) > maxRevokeDelay {
				b.Errorf("the 99th percentile exceeds %s", maxRevokeDelay)
			}
			if reportPercentile("latest end after an expiry", result.expiryDelays, 100) >= 0 {
				b.Error("a session has outlasted its expiry")
			}
			exitCode := load.Stop(b, 0) // Signal 0 lets the load finish.
			b.Log(load.GetOutput(b))
			testutil.RequireEqual(b, "exit code of the load", exitCode, 0)
		})
	}
}

// startLoad returns once "grantd bench" has loaded its grants and sends checks.
func (f *fixture) startLoad(duration time.Duration) *harness.Process {
	const minCheckCount, loadTimeout = 5000, 20 * time.Minute
	arguments := append([]string{"bench", "--directory", f.cluster.Directory, "--remote-standby", "--duration", duration.String()},
		strings.Fields(*loadFlag)...)
	load := harness.StartProgram(f.t, harness.GetExecutable(f.t), ".", arguments...)
	testutil.WaitUntil(f.t, loadTimeout, "the load sends checks", func() bool {
		time.Sleep(time.Second)
		return f.getUsage().checkCount >= minCheckCount
	})
	return load
}
