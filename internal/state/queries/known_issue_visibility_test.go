package queries_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

// expectDisclosure marks a known issue in which response contains privateText.
func expectDisclosure(t *testing.T, response fmt.Stringer, privateText string) {
	t.Helper()
	testutil.ExpectFailure(t, "discloses", func() error {
		if strings.Contains(response.String(), privateText) {
			return fmt.Errorf("the response discloses %q", privateText)
		}
		return nil
	})
}

// A caller without a role or a grant reads every condition.
func TestKnownIssueAnyCallerReadsEveryCondition(t *testing.T) {
	f := newTenantsFixture(t)
	f.RunWrite("admin", `put_condition {name: "acme.office" expression: "true"}`)
	response, err := f.NewReader().ListConditions(statetest.NewCaller("unprivileged"), &pb.ListConditionsRequest{})
	if err != nil {
		statetest.RequireReason(t, apierror.From(err), apierror.PermissionDenied)
	}
	expectDisclosure(t, response, "acme.office")
}

// A caller reads another tenant's action set if it knows the name.
func TestKnownIssueAnyCallerReadsTheActionSetOfATenantByName(t *testing.T) {
	f := newTenantsFixture(t)
	response, err := f.NewReader().ListActionSets(statetest.NewCaller("globex-user"), &pb.ListActionSetsRequest{Name: "acme.editor"})
	if err != nil {
		statetest.RequireReason(t, apierror.From(err), apierror.PermissionDenied)
	}
	expectDisclosure(t, response, "acme.editor")
}

// A subject and every checker read the reason for which a grant was revoked.
func TestKnownIssueExplanationDisclosesTheReasonOfARevoke(t *testing.T) {
	for _, caller := range []string{"alice", "checker"} {
		t.Run(caller, func(t *testing.T) {
			f := statetest.NewFixture(t)
			f.RunWrite("admin", `revoke {grant_id: %q reason: "investigation"}`, f.IssueGrant("alice", time.Hour).GrantId)
			expectDisclosure(t, explainCheck(f, caller, "alice"), "investigation")
		})
	}
}
