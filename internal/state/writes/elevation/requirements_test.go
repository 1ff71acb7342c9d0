package elevation_test

import (
	"runtime"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
)

const guardedEntitlementFields = `name: "db" requesters {subjects: "alice"} resource: "db" actions: "read" `

func TestRequestNeedsATicketAndARecentSignIn(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_entitlement {entitlement {%s max_sign_in_age {seconds: 600} ticket_pattern: "INC-[0-9]+"}}`,
		guardedEntitlementFields)
	for _, test := range []struct {
		justification      string
		signedInAt         model.Time
		expected, fragment string
	}{
		{"x", f.Now, apierror.FailedPrecondition, "must name a ticket"},
		{"INC-7", 0, apierror.FailedPrecondition, "auth_time"},
		{"INC-7", f.Now.Add(-10 * time.Minute), apierror.FailedPrecondition, "signed in at"},
		{"INC-7", f.Now.Add(time.Hour), apierror.FailedPrecondition, "signed in at"},
		{"see INC-7", f.Now.Add(-9 * time.Minute), statetest.Succeeded, ""},
	} {
		caller := statetest.NewCaller("alice")
		caller.SignedInUnixNanos = int64(test.signedInAt)
		write := f.ParseWrite(`request_access {entitlement: "db" justification: %q}`, test.justification)
		f.ExpectWriteBy(caller, write, test.expected, test.fragment)
	}
}

func TestAddedRequirementNarrowsAnEntitlement(t *testing.T) {
	for _, field := range []string{`max_sign_in_age {seconds: 600}`, `ticket_pattern: "INC-"`} {
		f := statetest.NewFixture(t)
		id := f.RunWrite("admin", `create_entitlement {entitlement {%s}}`, guardedEntitlementFields).Entitlement.EntitlementId
		updated := f.RunWrite("admin", `update_entitlement {entitlement {entitlement_id: %q %s}}`, id, guardedEntitlementFields+field)
		testutil.RequireEqual(t, "narrowed_revision after "+field, updated.Entitlement.NarrowedRevision, 1)
	}
}

func TestUnsuitableTicketPatternsAreRefused(t *testing.T) {
	f := statetest.NewFixture(t)
	for pattern, expected := range map[string]string{
		"INC-[": apierror.InvalidArgument, "(INC)?": apierror.InvalidArgument, "a{999}": apierror.LimitExceeded,
	} {
		write := f.ParseWrite(`create_entitlement {entitlement {%s ticket_pattern: %q}}`, guardedEntitlementFields, pattern)
		statetest.RequireReason(t, state.ValidateWrite(write), expected)
	}
}

func TestLargeTicketPatternIsRefusedBeforeItIsCompiled(t *testing.T) {
	const maxAllocatedBytes = 4 << 20
	f := statetest.NewFixture(t)
	for pattern, expected := range map[string]string{
		"(?:" + strings.Repeat("a?", 120) + "){1000}":     apierror.LimitExceeded,
		"(?:" + strings.Repeat("a", 240) + "){1000,}":     apierror.LimitExceeded,
		"((" + strings.Repeat("()", 110) + "){30}){0,30}": apierror.LimitExceeded,
		"a{254}":            statetest.Succeeded,
		"(?:[a-z]-?){1,60}": statetest.Succeeded,
	} {
		write := f.ParseWrite(`create_entitlement {entitlement {
			name: "db" resource: "db" actions: "read" requesters {subjects: "alice"} ticket_pattern: %q}}`, pattern)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		failure := state.ValidateWrite(write)
		runtime.ReadMemStats(&after)
		statetest.RequireReason(t, failure, expected)
		if byteCount := after.TotalAlloc - before.TotalAlloc; byteCount > maxAllocatedBytes {
			t.Errorf("the validation of %q allocated %d bytes, expected at most %d", pattern, byteCount, maxAllocatedBytes)
		}
	}
}

func TestTicketPatternWithWideFoldedRangesIsRefused(t *testing.T) {
	f := statetest.NewFixture(t)
	for pattern, expected := range map[string]string{`(?i)inc-[0-9а-я]+`: statetest.Succeeded, `(?i)[B-\x{1e942}]`: apierror.LimitExceeded} {
		write := f.ParseWrite(`create_entitlement {entitlement {
			name: "db" resource: "db" actions: "read" requesters {subjects: "alice"} ticket_pattern: %q}}`, pattern)
		statetest.RequireReason(t, state.ValidateWrite(write), expected)
	}
}

func TestCostlyTicketPatternIsChargedToItsRequester(t *testing.T) {
	f := statetest.NewFixture(t)
	estimateSteps := func(name, pattern string) int {
		f.RunWrite("admin", `create_entitlement {entitlement {
			name: %q resource: "db" actions: "read" requesters {subjects: "alice"} ticket_pattern: %q}}`, name, pattern)
		write := f.ParseWrite(`request_access {entitlement: %q actions: "read" justification: "none"}`, name)
		f.ExpectWrite("alice", write, apierror.FailedPrecondition)
		return f.Machine.EstimateSteps(state.NewCostKey("alice", []*pb.Write{write}, 0), write)
	}
	if cheap, costly := estimateSteps("cheap", "INC-[0-9]+"), estimateSteps("costly", `^[\pL\pN ]{8,100}$`); costly < 20*max(cheap, 1) {
		t.Errorf("the leader expects %d steps for the costly pattern and %d for the cheap one", costly, cheap)
	}
	for justification, expected := range map[string]bool{"abcdefgh": true, "x": false, "!abcdefgh": false} {
		testutil.RequireEqual(t, "the match of "+justification, model.MatchTicket(`^[\pL\pN ]{8,100}$`, justification), expected)
	}
}
