package demo

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/replica/witness"
)

const (
	alice = "user:alice"
	bob   = "user:bob"
	carol = "user:carol"
	robot = "service:ci"

	shortTTL = 3 * time.Second
	// lyingNode is the only node of its site, so that the site's client has to fail over.
	lyingNode, lyingSite = "c1", "c"
)

var (
	aliceWrites = client.Query{Subject: alice, Action: "write", Resource: "repo/src"}
	robotReads  = client.Query{Subject: robot, Action: "read", Resource: "repo/build/log"}
	robotWrites = client.Query{Subject: robot, Action: "write", Resource: "repo/build/log"}
	bobReads    = client.Query{Subject: bob, Action: "read", Resource: "db/orders"}
	carolReads  = client.Query{Subject: carol, Action: "read", Resource: "db/orders"}
)

func (t *demoRun) runScript(ctx context.Context, directory string) {
	t.showStart(ctx, directory)
	parent := t.showGrant(ctx)
	t.showDelegation(ctx, parent)
	t.showRevoke(ctx, parent)
	t.showExpiry(ctx)
	t.showLeaderFailure(ctx)
	t.showLyingClock(ctx)
	t.showAgent(ctx)
}

func (t *demoRun) showStart(ctx context.Context, directory string) {
	roundTrips := devcluster.DefaultRoundTrips
	t.printHeading(
		"Start a cluster",
		fmt.Sprintf("Five replicas in three sites, with round trips a-b %s, b-c %s and a-c %s.", roundTrips[0], roundTrips[1], roundTrips[2]),
	)
	t.runStep("dev", "start 5 replicas and 5 clock witnesses", func() (_ string, err error) {
		t.cluster, err = devcluster.Up(ctx, devcluster.Options{Directory: directory, RoundTrips: roundTrips})
		return "ready", err
	})
	for _, site := range devcluster.Sites {
		t.adminBySite[site] = t.connectClient(ctx, func() (*client.Client, error) { return t.cluster.NewClient(site, t.cluster.Admin) })
	}
}

func (t *demoRun) showGrant(ctx context.Context) *pb.Grant {
	t.printHeading("Grant", "A write waits for the other sites. A check is answered within its own site.")
	created := t.runWrite("admin", "grant "+alice+" read,write repo/** for 15m", func() (*pb.WriteResult, error) {
		return t.adminBySite["a"].Grant(ctx, &pb.GrantRequest{
			Subject: alice, Resource: "repo/**", Actions: []string{"read", "write"}, Ttl: durationpb.New(15 * time.Minute), DelegationDepth: 1,
		})
	})
	t.runChecks(ctx, aliceWrites, pb.Reason_ALLOWED, devcluster.Sites...)
	withQuorum := aliceWrites
	withQuorum.Quorum = true
	t.runChecks(ctx, withQuorum, pb.Reason_ALLOWED, "c")
	return created
}

func (t *demoRun) showDelegation(ctx context.Context, parent *pb.Grant) {
	t.printHeading("Delegate", "Alice passes on a part of her grant. She cannot pass on more than she has.")
	delegator := t.connectClient(ctx, func() (*client.Client, error) {
		credentials, err := t.cluster.IssueCredentials(alice)
		if err != nil {
			return nil, err
		}
		return t.cluster.NewClient("b", credentials)
	})
	delegateAction := func(action string) (*pb.WriteResult, error) {
		return delegator.Delegate(
			ctx,
			&pb.DelegateRequest{ParentGrantId: parent.GetGrantId(), Subject: robot, Resource: "repo/build/**", Actions: []string{action}},
		)
	}
	t.runWrite("alice", "delegate "+robot+" read repo/build/**", func() (*pb.WriteResult, error) { return delegateAction("read") })
	t.runRefusedCall("alice", "delegate "+robot+" delete repo/build/**", func() error {
		_, err := delegateAction("delete")
		return err
	}, apierror.DelegationWidens)
	t.runChecks(ctx, robotReads, pb.Reason_ALLOWED, devcluster.Sites...)
	t.runChecks(ctx, robotWrites, pb.Reason_NO_GRANT, "a")
}

func (t *demoRun) showRevoke(ctx context.Context, parent *pb.Grant) {
	t.printHeading("Revoke", "Once the revoke is acknowledged, no site allows the grant or its descendants.")
	t.runWrite("admin", "revoke the grant of "+alice, func() (*pb.WriteResult, error) {
		return t.adminBySite["a"].Revoke(ctx, &pb.RevokeRequest{GrantId: parent.GetGrantId()})
	})
	t.runChecks(ctx, robotReads, pb.Reason_REVOKED, "c", "b", "a")
}

func (t *demoRun) showExpiry(ctx context.Context) {
	t.printHeading("Expire", "Expiry is judged by signed time from several witnesses, never by the host's clock.")
	t.grantQuery(ctx, bobReads, shortTTL)
	t.runChecks(ctx, bobReads, pb.Reason_ALLOWED, "b")
	t.runStep("", "wait for the expiry", func() (string, error) { return "", wait.Sleep(ctx, shortTTL+config.DefaultMaxClockUncertainty) })
	t.runChecks(ctx, bobReads, pb.Reason_EXPIRED, devcluster.Sites...)
}

func (t *demoRun) showLeaderFailure(ctx context.Context) {
	t.printHeading("Kill the leader", "Checks do not involve the leader. A write waits for the election.")
	var leader string
	t.runStep("dev", "find the leader", func() (_ string, err error) {
		leader, err = t.cluster.GetLeader(ctx)
		return leader, err
	})
	t.runStep("dev", "kill -9 the replica of "+leader, func() (string, error) { return "killed", t.cluster.Kill(ctx, leader) })
	t.runChecks(ctx, robotReads, pb.Reason_REVOKED, devcluster.Sites...)
	t.grantQuery(ctx, carolReads, 15*time.Minute)
	t.runChecks(ctx, carolReads, pb.Reason_ALLOWED, devcluster.Sites...)
	t.runStep("dev", "restart the replica of "+leader, func() (string, error) {
		if err := t.cluster.Start(ctx, leader); err != nil {
			return "", err
		}
		return "ready", t.cluster.WaitUntilReady(ctx)
	})
}

func (t *demoRun) showLyingClock(ctx context.Context) {
	t.printHeading("Make a clock lie", "A node whose witness is wrong refuses to decide, and its clients fail over.")
	direct := t.connectClient(ctx, func() (*client.Client, error) { return t.cluster.NewNodeClient(lyingNode, t.cluster.Admin) })
	t.runStep("dev", "set the witness of "+lyingNode+" back by 2h", func() (string, error) {
		if err := t.cluster.SetWitnessFault(ctx, lyingNode, witness.Fault{Offset: -2 * time.Hour}); err != nil {
			return "", err
		}
		// The node notices at its next poll of the witness.
		for {
			status, err := t.cluster.GetStatus(ctx, lyingNode)
			if err != nil || status.GetError().GetReason() == apierror.ClockRolledBack {
				return "detected", err
			}
			if err := wait.Sleep(ctx, pollInterval); err != nil {
				return "", err
			}
		}
	})
	t.runRefusedCall(lyingNode, describeCheck(bobReads), func() error {
		_, err := direct.Check(ctx, bobReads)
		return err
	}, apierror.ClockRolledBack)
	t.runChecks(ctx, bobReads, pb.Reason_EXPIRED, lyingSite)
	t.runChecks(ctx, carolReads, pb.Reason_ALLOWED, lyingSite)
	t.runStep("dev", "repair the witness of "+lyingNode, func() (string, error) {
		if err := t.cluster.SetWitnessFault(ctx, lyingNode, witness.Fault{}); err != nil {
			return "", err
		}
		return "ready", t.cluster.WaitUntilReady(ctx, lyingNode)
	})
}

// grantQuery issues the grant that allows exactly query.
func (t *demoRun) grantQuery(ctx context.Context, query client.Query, ttl time.Duration) {
	t.runWrite(
		"admin",
		fmt.Sprintf("grant %s %s %s for %.0fs", query.Subject, query.Action, query.Resource, ttl.Seconds()),
		func() (*pb.WriteResult, error) {
			return t.adminBySite["b"].Grant(
				ctx,
				&pb.GrantRequest{Subject: query.Subject, Resource: query.Resource, Actions: []string{query.Action}, Ttl: durationpb.New(ttl)},
			)
		},
	)
}
