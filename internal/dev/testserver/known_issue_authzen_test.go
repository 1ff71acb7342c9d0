package testserver

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

// AuthZEN discovery returns https URLs at a listener without TLS.
func TestKnownIssueAuthZENDiscoveryNamesHTTPSWithoutTLS(t *testing.T) {
	f := startFixture(t)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.httpURL+"/.well-known/authzen-configuration", nil)
	testutil.RequireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	var metadata map[string]any
	testutil.RequireNoError(t, json.NewDecoder(response.Body).Decode(&metadata))
	testutil.ExpectFailure(t, "policy_decision_point is https://", func() error {
		if actual := metadata["policy_decision_point"]; actual != f.httpURL {
			return fmt.Errorf("policy_decision_point is %v, expected %s", actual, f.httpURL)
		}
		return nil
	})
}

// One item of the wrong JSON type fails a whole AuthZEN batch.
func TestKnownIssueItemOfTheWrongTypeFailsAnAuthZENBatch(t *testing.T) {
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
	statusCode := postBatch("7")
	testutil.ExpectFailure(t, "the batch has status 400", func() error {
		if statusCode != http.StatusOK {
			return fmt.Errorf("the batch has status %d, expected a result for each item", statusCode)
		}
		return nil
	})
}
