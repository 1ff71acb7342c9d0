package elevation_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/statetest"
)

func TestExtendedBreakGlassRequestsAreEachDeliveredOnce(t *testing.T) {
	for _, outage := range []time.Duration{0, 4 * time.Hour} {
		f := statetest.NewFixture(t)
		f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "ann"} resource: "db" actions: "read"
			break_glass: true max_ttl {seconds: 28800}}}`)
		expected := []string{f.RunWrite("ann", `request_access {entitlement: "db" justification: "x" ttl {seconds: 900}}`).Request.RequestId}
		for index, seconds := range []int{1800, 28800} {
			result := f.RunWrite("ann", `request_access {earlier_request_id: %q extend: true ttl {seconds: %d}}`, expected[index], seconds)
			expected = append(expected, result.Request.RequestId)
		}
		f.AdvanceTime(outage)
		var delivered []string
		for range len(expected) + 1 {
			due, err := f.NewReader().ListUnnotifiedRequests(10, func(string) bool { return true })
			testutil.RequireNoError(t, err)
			for index, request := range due {
				testutil.RequireEqual(t, "request is listed twice", index > 0 && due[index-1].RequestId == request.RequestId, false)
			}
			if len(due) > 0 {
				newestID := due[len(due)-1].RequestId
				f.RunWrite("admin", `record_notification {request_id: %q}`, newestID)
				delivered = append(delivered, newestID)
			}
		}
		slices.Reverse(delivered)
		testutil.RequireEqual(t, "delivered requests", strings.Join(delivered, " "), strings.Join(expected, " "))
		f.SkipDays(3)
		testutil.RequireEqual(t, "request key count", f.CountKeys(keyspace.PrefixRequest), 0)
	}
}
