package elevation_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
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

func TestBreakGlassMessageOutlastsExtensionsWithoutBreakGlass(t *testing.T) {
	for format, expectedCount := range map[migration.Format]int{migration.Format4: 0, migration.Format5: 1} {
		f := statetest.NewFixtureOfFormat(t, format)
		entitlement := f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "ann"} resource: "db"
			actions: "read" break_glass: true max_ttl {seconds: 86400}}}`).Entitlement
		last := f.RunWrite("ann", `request_access {entitlement: "db" justification: "x" ttl {seconds: 900}}`).Request
		f.ExpectWrite("admin", f.NewUpdate(entitlement, func(updated *pb.Entitlement) { updated.BreakGlass = false }), statetest.Succeeded)
		for _, hourCount := range []int{5, 20} {
			last = f.RunWrite(
				"ann",
				`request_access {earlier_request_id: %q extend: true ttl {seconds: %d}}`,
				last.RequestId,
				hourCount*3600,
			).Request
			f.AdvanceTime(time.Duration(hourCount-1) * time.Hour)
			f.ExpectCheck("ann", "db", pb.Reason_ALLOWED)
			due, err := f.NewReader().ListUnnotifiedRequests(10, func(string) bool { return true })
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "count of due messages", len(due), expectedCount)
		}
	}
}

func TestBreakGlassMessageOutlastsItsRequest(t *testing.T) {
	for format, isKept := range map[migration.Format]bool{migration.Format5: false, migration.Format6: true} {
		f := statetest.NewFixtureOfFormat(t, format)
		f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "ann"} resource: "db"
			actions: "read" break_glass: true max_ttl {seconds: 86400}}}`)
		var ids []string
		for range 3 {
			ids = append(ids, f.RunWrite("ann", `request_access {entitlement: "db" justification: "x" ttl {seconds: 900}}`).Request.RequestId)
		}
		requireDue := func(expectedIDs ...string) {
			t.Helper()
			due, err := f.NewReader().ListUnnotifiedRequests(10, func(string) bool { return true })
			testutil.RequireNoError(t, err)
			var actualIDs []string
			for _, request := range due {
				actualIDs = append(actualIDs, request.RequestId)
			}
			testutil.RequireEqual(t, "the due requests", strings.Join(actualIDs, " "), strings.Join(expectedIDs, " "))
		}
		const delivery = `record_notification {request_id: %q}`
		f.RunWrite("admin", delivery, ids[0])
		requireDue(ids[1:]...)
		if f.SkipDays(3); isKept {
			requireDue(ids[1:]...)
			f.RunWrite("admin", delivery, ids[1])
			requireDue(ids[2])
			f.SkipDays(5)
		}
		f.ExpectRefusal("admin", apierror.NotFound, delivery, ids[1])
		requireDue()
	}
}
