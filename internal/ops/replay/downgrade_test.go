package replay

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// earlierCluster refuses a whole batch with one of unknownFields, as a node of an earlier version does.
type earlierCluster struct {
	stateCluster
	unknownFields []string
}

func (c earlierCluster) BatchWrite(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	for _, field := range c.unknownFields {
		if strings.Contains(prototext.Format(request), field+":") {
			return nil, apierror.NewInvalid("body", "unknown field %s", field)
		}
	}
	return c.stateCluster.BatchWrite(ctx, request)
}

func (earlierCluster) ListDenyRules(context.Context, *pb.ListDenyRulesRequest) (*pb.ListDenyRulesResponse, error) {
	return nil, apierror.NewInvalid("method", "is unknown")
}

func TestReplayAfterADowngradeRepeatsAllThatTheClusterKnows(t *testing.T) {
	var granted *pb.Grant
	lost, own := newForkedHistories(t, migration.Format4, func(f *statetest.Fixture) {
		granted = f.IssueGrant("alice", time.Hour)
		f.IssueGrant("carol", time.Hour)
		f.RunWrite("admin", `create_group {group: "sre"}`)
		f.RunWrite("admin", `add_member {group: "sre" subject: "bob" ttl {seconds: 3600}}`)
		f.RunWrite("admin", `grant {group: "sre" resource: "docs/**" actions: "read" ttl {seconds: 3600}}`)
	})
	lost.RaiseFormat(migration.Format5)
	runAdminWrites(lost,
		`put_action_set {name: "changes" actions: "write"}`,
		`put_deny_rule {name: "freeze" resource: "prod/**" action_sets: "changes" ttl {seconds: 3600}}`,
		`put_action_set {name: "changes" actions: ["deploy", "write"]}`,
		`link_subject {subject: "dana" other_subject: "erin"}`,
		`revoke_certificate {serial_number: "abcd"}`,
		`add_member {group: "sre" subject: "bob" ttl {seconds: 60} owner: "file"}`,
		`remove_member {group: "sre" subject: "bob" owner: "file"}`,
		`suspend_subject {subject: "carol"}`,
	)
	lost.ExpectWrite("admin", lost.NewRevoke(granted), statetest.Succeeded)
	own.ApplyEntry(statetest.NewDataLossEntry())
	own.AdvanceTime(0)
	own.AdvanceTime(idempotency.MaxSkew + time.Second)

	// The last field stands for one that the replay does not know to be new.
	cluster := earlierCluster{stateCluster{own}, []string{"put_deny_rule", "link_subject", "owner", "omits_other_subjects", "serial_number"}}
	_, err := RepeatRevocations(t.Context(), cluster, exportHistory(lost))
	for _, fragment := range []string{"freeze", "erin", "needs cluster format 5", "unknown field serial_number"} {
		if err == nil || !strings.Contains(err.Error(), fragment) {
			t.Fatalf("error = %v, expected one with %q", err, fragment)
		}
	}
	report, err := RepeatRevocations(t.Context(), cluster, exportHistory(lost))
	requireErrorText(t, err, "needs cluster format 5")
	testutil.RequireEqual(t, "writes that a second run sends again", report.RepeatedCount+report.AbsentCount, 0)
	own.AcceptGrantsAsRecovery()
	own.ExpectCheck("alice", "docs/a", pb.Reason_REVOKED)
	own.ExpectCheck("bob", "docs/a", pb.Reason_REVOKED)
	testutil.RequireEqual(t, "carol is suspended", own.Machine.GetSummary().Access.IsSuspended("carol"), true)
}
