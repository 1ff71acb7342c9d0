package adapters

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/test/harness"
)

func TestAdaptersSupplyTheContext(t *testing.T) {
	f, name := newSharedFixture(t), client.NewOperationID()
	admin := f.newSDKClient(f.node, harness.GetSharedCluster(t).Admin)
	_, err := admin.PutCondition(t.Context(), &pb.PutConditionRequest{Name: name, Expression: `cidr("10.0.0.0/8").containsIP(context.ip)`})
	harness.RequireNoError(t, err)
	_, err = admin.Grant(t.Context(),
		&pb.GrantRequest{Subject: "user:" + f.user, Resource: "**", Actions: []string{"*"}, Ttl: durationpb.New(time.Hour), Condition: name})
	harness.RequireNoError(t, err)

	defaults := []string{
		formatEntity("subject", "user", f.user),
		readAction,
		formatEntity("resource", "a", "b"),
		`"context":{"ip":"10.0.0.1"}`,
	}
	f.requireDecisions(evaluationPath, formatObject(defaults...), "true")
	items := formatItems(`{}`, `{"context":{"ip":"192.0.2.1"}}`, `{"context":{}}`)
	f.requireDecisions(evaluationsPath, formatObject(append(defaults, items)...), "[true false false]")

	envoy := f.newEnvoyClient(harness.GetSharedCluster(t).Admin)
	for addresses, expected := range map[string]int{
		"10.0.0.1": http.StatusOK, "192.0.2.1": http.StatusForbidden, "10.0.0.1,10.0.0.2": http.StatusForbidden,
	} {
		headers := []string{"X-User", f.user, "X-Forwarded-Method", "GET", "X-Forwarded-Uri", "/a"}
		for address := range strings.SplitSeq(addresses, ",") {
			headers = append(headers, "X-Real-IP", address)
		}
		requireStatus(t, "forward-auth from "+addresses, expected, func() httpResult {
			return sendRequest(t, f.httpClient, http.MethodGet, f.node.HTTPURL, forwardAuthTarget+"&context_headers=ip:X-Real-IP", "", headers...)
		})
		attributes := newEnvoyAttributes(f.user, http.MethodGet, "/a")
		attributes.ContextExtensions["context_headers"], attributes.Request.Http.Headers["x-real-ip"] = "ip:X-Real-IP", addresses
		requireStatus(t, "Envoy from "+addresses, expected, func() httpResult { return envoy.sendAttributes(attributes) })
	}
}
