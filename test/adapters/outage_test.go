//go:build integration || race

package adapters

import (
	"net/http"
	"testing"
	"time"

	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// newSenders returns, by adapter, a function that checks f.user at f.node.
func (f *fixture) newSenders() (map[string]func() httpResult, *envoyClient) {
	evaluation := formatObject(formatEntity("subject", "user", f.user), readAction, formatEntity("resource", "invoice", "7"))
	envoy, sendToMiddleware := f.newEnvoyClient(f.credentials), f.newGuardedHandler(f.credentials)
	senders := map[string]func() httpResult{
		"AuthZEN evaluation":  func() httpResult { return f.postJSON(evaluationPath, evaluation) },
		"AuthZEN evaluations": func() httpResult { return f.postJSON(evaluationsPath, formatObject(formatItems(evaluation))) },
		"Kubernetes":          func() httpResult { return f.postJSON(webhookPath, f.formatReview(getPodSpec)) },
		"forward-auth":        func() httpResult { return f.sendForwardAuth(f.user, http.MethodGet, "/a") },
		"Envoy":               func() httpResult { return envoy.sendAsUser(f.user, http.MethodGet, "/a") },
		"middleware":          func() httpResult { return sendToMiddleware(f.user, http.MethodGet, "/a") },
	}
	return senders, envoy
}

// TestUndecidedIsNeverAllowed cuts a replica off and revokes a grant behind its back.
func TestUndecidedIsNeverAllowed(t *testing.T) {
	f := newFixture(t, harness.StartCluster(t, devcluster.Options{}))
	grantID := f.grantAccess("**", "*")
	senders, envoy := f.newSenders()
	for name, send := range senders {
		requireStatus(t, name, http.StatusOK, send)
	}

	names := f.cluster.ListNodeNames()
	harness.RequireNoError(t, f.cluster.Partition(harness.NewContext(t), []string{f.node.Name}, names[:len(names)-1], false))
	f.revokeGrant(grantID)
	// This is below the replica's own timeout, so the denial must come from the call's deadline.
	envoy.timeout = time.Second
	requireStatus(t, "Envoy", http.StatusServiceUnavailable, senders["Envoy"])
	for name, send := range senders {
		requireStatus(t, name, http.StatusServiceUnavailable, send)
	}
}
