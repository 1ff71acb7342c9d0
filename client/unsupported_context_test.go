package client_test

import (
	"testing"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

// An endpoint that declines direct streams can be an agent, whose cluster can have conditions and deny rules.
func TestContextIsOmittedOnlyAtAReplica(t *testing.T) {
	runForEachTransport(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.addReplica("a1").refusesContexts = true
		sdk, query := cluster.newReadyClient(), aliceQuery
		var err error
		query.Context, err = client.NewCheckContext(map[string]any{"risk": "high"})
		testutil.RequireNoError(t, err)
		_, checkError := sdk.Check(t.Context(), query)
		_, batchError := sdk.BatchCheck(t.Context(), []client.Query{query})
		_, explainError := sdk.Explain(t.Context(), query)
		for _, err := range []error{checkError, batchError, explainError} {
			if cluster.isGRPCOnly {
				requireReason(t, err, client.ReasonInvalidArgument)
			} else {
				testutil.RequireNoError(t, err)
			}
		}
	})
}
