package testserver

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestAuthZENDiscoveryWithoutTLS(t *testing.T) {
	f := startFixture(t)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.httpURL+"/.well-known/authzen-configuration", nil)
	testutil.RequireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	var metadata map[string]any
	testutil.RequireNoError(t, json.NewDecoder(response.Body).Decode(&metadata))
	testutil.RequireEqual[any](t, "policy_decision_point", metadata["policy_decision_point"], f.httpURL)
}

func TestItemOfTheWrongTypeDoesNotFailAnAuthZENBatch(t *testing.T) {
	const format = `{"subject": {"type": "user", "id": "alice"}, "action": {"name": "read"},
		"evaluations": [{"resource": {"type": "reports", "id": "q1"}}, {"resource": {"type": "reports", "id": %s}}]}`
	f := startFixture(t)
	postBatch := func(secondID string) int {
		body := strings.NewReader(fmt.Sprintf(format, secondID))
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.httpURL+"/access/v1/evaluations", body)
		testutil.RequireNoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		testutil.RequireNoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	testutil.RequireEqual(t, "status of a valid batch", postBatch(`"7"`), http.StatusOK)
	testutil.RequireEqual(t, "status of a batch with a numeric ID", postBatch("7"), http.StatusOK)
}
