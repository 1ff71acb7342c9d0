package queries_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/writes/denyrules"
)

// putLargeRules adds rules of about 130 KiB on resource, which have no action in common.
func putLargeRules(f *statetest.Fixture, resource string, count int) {
	for range count {
		request := &pb.PutDenyRuleRequest{OperationId: f.NewID(), Name: "rule-" + f.NewID(), Resource: resource, Ttl: durationpb.New(time.Hour)}
		for index := range denyrules.MaxActionCount {
			request.Actions = append(request.Actions, fmt.Sprintf("%s%0*d", request.Name, model.MaxActionBytes-len(request.Name), index))
		}
		f.ExpectWrite("admin", &pb.Write{Operation: &pb.Write_PutDenyRule{PutDenyRule: request}}, statetest.Succeeded)
	}
}

func TestLookupsWithLargeExclusionsArePagedOrRefused(t *testing.T) {
	const grantCount = 3
	f, auditor := statetest.NewFixture(t), statetest.NewCaller("auditor")
	f.RunWrite("admin", `create_group {group: "sre"}`)
	f.RunWrite("admin", `grant {group: "sre" resource: "prod/**" actions: "*" ttl {seconds: 600}}`)
	for index := range grantCount {
		f.RunWrite("admin", `add_member {group: "sre" subject: "user:%d" ttl {seconds: 600}}`, index)
		f.RunWrite("admin", `grant {subject: "alice" resource: "docs/**" actions: "*" ttl {seconds: 600}}`)
	}
	lookups := map[string]func(token string) ([]*pb.Access, string, error){
		"ListResources": func(token string) ([]*pb.Access, string, error) {
			page, err := f.NewReader().ListResources(auditor,
				&pb.ListResourcesRequest{Subject: "alice", AllGrants: true, PageToken: token}, f.GetInterval())
			requireDefaultMessageSize(t, page)
			return page.GetResources(), page.GetNextPageToken(), err
		},
		"ListSubjects": func(token string) ([]*pb.Access, string, error) {
			page, err := f.NewReader().ListSubjects(auditor,
				&pb.ListSubjectsRequest{Resource: "prod/a", AllGrants: true, PageToken: token}, f.GetInterval())
			requireDefaultMessageSize(t, page)
			return page.GetSubjects(), page.GetNextPageToken(), err
		},
	}
	listActions := func() (*pb.ListActionsResponse, error) {
		return f.NewReader().ListActions(auditor, &pb.ListActionsRequest{Subject: "alice", Resource: "docs/a"}, f.GetInterval())
	}

	// Each result has 2.6 MiB, so two exceed the limit.
	const ruleCount = 20
	putLargeRules(f, "*/a", ruleCount)
	for name, listPage := range lookups {
		isListed := map[string]bool{}
		for token, hasMore := "", true; hasMore; hasMore = token != "" {
			results, nextToken, err := listPage(token)
			testutil.RequireNoError(t, err)
			for _, result := range results {
				testutil.RequireEqual(t, "a result of "+name+" is repeated", isListed[result.Subject+result.GrantId], false)
				testutil.RequireEqual(t, "the exclusions of "+name, len(result.Exclusions), ruleCount)
				isListed[result.Subject+result.GrantId] = true
			}
			token = nextToken
		}
		testutil.RequireEqual(t, "the results of "+name, len(isListed), grantCount)
	}
	actions, err := listActions()
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "the denied actions", len(actions.DeniedActions), ruleCount*denyrules.MaxActionCount)

	putLargeRules(f, "*/a", ruleCount)
	for _, listPage := range lookups {
		_, _, err := listPage("")
		statetest.RequireReason(t, apierror.From(err), apierror.LimitExceeded, "deny rules")
	}
	statetest.RequireReason(t, statetest.GetError(listActions()), apierror.LimitExceeded, "deny rules")
}
