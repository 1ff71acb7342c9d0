package queries_test

import (
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

func TestListGrantsByCoveredPathAndAction(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `put_action_set {name: "viewer" actions: "read"}`)
	for _, scope := range []string{
		`resource: "**" actions: "*"`, `resource: "docs/*" action_sets: "viewer"`,
		`resource: "docs/a" actions: "write"`, `resource: "docs/b" actions: "read"`,
	} {
		f.RunWrite("admin", `grant {subject: "bob" %s ttl {seconds: 60}}`, scope)
	}
	for _, test := range []struct{ caller, action, expected string }{
		{"auditor", "", "docs/** ** docs/* docs/a"}, {"auditor", "read", "docs/** ** docs/*"}, {"bob", "write", "** docs/a"}, {"carol", "", ""},
	} {
		var resources []string
		request := &pb.ListGrantsRequest{CoveredPath: "docs/a", Action: test.action, PageSize: 1}
		for hasMore := true; hasMore; hasMore = request.PageToken != "" {
			page, err := f.NewReader().ListGrants(statetest.NewCaller(test.caller), request)
			testutil.RequireNoError(f, err)
			for _, g := range page.Grants {
				resources = append(resources, g.Resource)
			}
			request.PageToken = page.NextPageToken
		}
		testutil.RequireEqual(f, "resources listed by "+test.caller, strings.Join(resources, " "), test.expected)
	}
	for _, request := range []*pb.ListGrantsRequest{{CoveredPath: "docs/**"}, {CoveredPath: "a", Resource: "a"}, {Action: "*"}} {
		_, err := f.NewReader().ListGrants(statetest.NewCaller("auditor"), request)
		statetest.RequireReason(f, apierror.From(err), apierror.InvalidArgument)
	}
}
