package metrics

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestScrapeAddsTheMetricsOfTheChildProcess(t *testing.T) {
	parent, child := NewRegistry(), NewRegistry()
	parent.CountErrors("BOTH", 1)
	child.CountErrors("BOTH", 2)
	child.CountErrors("CHILD", 4)
	parent.GetCallDurations("Check").Observe(0.004)
	child.GetCallDurations("Check").Observe(2)
	families, err := child.GatherAdditive()
	testutil.RequireNoError(t, err)
	parent.SetChildProcess(func() Families { return families })
	for range 2 {
		response := httptest.NewRecorder()
		parent.NewHandler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		for _, expected := range []string{
			`grantd_errors_total{reason="BOTH"} 3`,
			`grantd_errors_total{reason="CHILD"} 4`,
			`grantd_call_duration_seconds_bucket{method="Check",le="0.005"} 1`,
			`grantd_call_duration_seconds_bucket{method="Check",le="3"} 2`,
			`grantd_call_duration_seconds_sum{method="Check"} 2.004`,
			`grantd_call_duration_seconds_count{method="Check"} 2`,
		} {
			if !strings.Contains(response.Body.String(), expected+"\n") {
				t.Errorf("the scrape lacks the line %s", expected)
			}
		}
	}
}
