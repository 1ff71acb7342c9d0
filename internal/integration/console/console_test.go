package console

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/duration"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// The pages are tested against real clusters in test/signin.

func TestShorterCookieValueDeletesTheOtherChunks(t *testing.T) {
	request := httptest.NewRequest(http.MethodGet, Path, nil)
	for _, length := range []int{2*chunkBytes + 1, chunkBytes, 0} {
		value, response := strings.Repeat("x", length), httptest.NewRecorder()
		if err := sessionCookie.setValue(response, request, value); err != nil {
			t.Fatal(err)
		}
		previousCount := len(request.Cookies())
		request = httptest.NewRequest(http.MethodGet, Path, nil)
		for _, chunk := range response.Result().Cookies() {
			if previousCount--; chunk.MaxAge >= 0 {
				request.AddCookie(chunk)
			}
		}
		if actual := sessionCookie.getValue(request); actual != value || previousCount > 0 {
			t.Errorf("got %d bytes and %d stale chunks, expected %d bytes", len(actual), previousCount, length)
		}
	}
	if sessionCookie.setValue(httptest.NewRecorder(), request, strings.Repeat("x", maxChunkCount*chunkBytes+1)) == nil {
		t.Error("an oversized value was accepted")
	}
}

func TestSignInReturnsOnlyToTheConsole(t *testing.T) {
	const valid = Path + "audit?subject=a..b"
	for _, next := range []string{
		valid, "", "//other.invalid/console/", "https://other.invalid/console/", Path + `../\other.invalid`,
		Path + "%2e%2e/v1/status", Path + "\n",
	} {
		if actual := sanitizeNext(next); (actual == Path) == (next == valid) {
			t.Errorf("%q: got %q", next, actual)
		}
	}
}

func TestWrongClockIsMarkedAtTheEdgeOfTheAxis(t *testing.T) {
	newInterval := func(offset time.Duration) *pb.Interval {
		midpoint := time.Unix(1_800_000_000, 0).Add(offset)
		return &pb.Interval{
			Earliest: timestamppb.New(midpoint.Add(-10 * time.Millisecond)),
			Latest:   timestamppb.New(midpoint.Add(10 * time.Millisecond)),
		}
	}
	view := newClusterView(&pb.GetStatusResponse{Node: "a1", AppliedIndex: 100, Interval: newInterval(0), Nodes: []*pb.NodeStatus{
		{Node: &pb.Node{Name: "a1"}, Interval: newInterval(0)},
		{Node: &pb.Node{Name: "b1"}, Interval: newInterval(48 * time.Hour), AppliedIndex: 103},
		{Node: &pb.Node{Name: "c1"}},
	}})
	own, wrong := view.Nodes[0], view.Nodes[1]
	if *own.Clock != (bar{Left: 49.5, Width: 1, Label: "+0.0 ± 10.0 ms"}) || own.Lag != 3 {
		t.Errorf("a1: got %+v and lag %d", *own.Clock, own.Lag)
	}
	if !wrong.Clock.IsDisjoint || wrong.Clock.Left != 100-minBarPercent || wrong.Lag != 0 || view.Nodes[2].Clock != nil {
		t.Errorf("b1: got %+v and lag %d", *wrong.Clock, wrong.Lag)
	}
}

func TestDisplayedDurationCanBeSubmitted(t *testing.T) {
	for _, text := range []string{"30s", "10m", "1h", "1h10m", "1h0m30s", "20h"} {
		parsed, _ := duration.Parse(text)
		if actual := formatDuration(durationpb.New(parsed)); actual != text {
			t.Errorf("got %q, expected %q", actual, text)
		}
	}
}

func TestInvisibleCharactersInNamesAreShown(t *testing.T) {
	for name, expected := range map[string]string{
		"user:björn": "user:björn", "dev/\u202edorp": `"dev/\u202edorp"`, "a b": "a b", "prod ": `"prod "`, "a  b": `"a \x20b"`,
	} {
		if actual := escapeInvisible(name); actual != expected {
			t.Errorf("got %q, expected %q", actual, expected)
		}
	}
}

func TestNodeWithoutProviderOffersNoSignIn(t *testing.T) {
	response := httptest.NewRecorder()
	New(nil, NoSignIn{}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, Path+"sign-in/key?key=", nil))
	if body := response.Body.String(); response.Code != http.StatusUnauthorized || !strings.Contains(body, "no identity provider") ||
		strings.Contains(body, "<form") {
		t.Errorf("got status %d and:\n%s", response.Code, body)
	}
}

func TestMessagesAreRewordedOutsideQuotes(t *testing.T) {
	const message = `ttl: 2h0m0s of "a\" max_ttl 1h0m0s" exceeds max_ttl 15m0s; r_00ab is TIMED_OUT`
	const expected = `duration: 2h of "a\" max_ttl 1h0m0s" exceeds maximum duration 15m; r_00ab is timed out`
	if actual := rewordMessage(message); actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}

func TestMessagesShowNoIDOrFractionOfASecond(t *testing.T) {
	for message, expected := range map[string]string{
		"request r_ID expires at 2027-01-08T07:30:01.123456789Z": "the request expires at 2027-01-08 07:30:01 UTC",
		"grant g_ID was already revoked at index 380":            "the grant was already revoked",
		`"e_ID" does not exist`:                                  "the entitlement does not exist",
		`ended entitlement "e_ID", its pending requests`:         "ended the entitlement, its pending requests",
		`"a" has no request r_ID, or it ended 1h0m0s ago`:        `"a" has no such request, or it ended 1h ago`,
		"retry in 9m58.499999999s":                               "retry in 9m58s",
		`"job g_ID" is not a grant ID such as g_ID`:              `"job g_ID" is not a grant ID such as g_ID`,
	} {
		expandIDs := strings.NewReplacer("_ID", "_00000000002a0000c0ffee42").Replace
		if actual := rewordMessage(expandIDs(message)); actual != expandIDs(expected) {
			t.Errorf("got %q, expected %q", actual, expected)
		}
	}
}

func TestSpreadsheetFormulasAreEscaped(t *testing.T) {
	actual := strings.Join(escapeFormulas("=1", "\t@a", "-2", "a-b", "a;+1"), "|")
	if expected := "'=1|'\t@a|'-2|a-b|a;'+1"; actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}

func TestExplanationNamesAGrantThatExpiredYesterday(t *testing.T) {
	now := time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	newMatch := func(kind pb.Change_Kind, grantID, action string, age time.Duration) *pb.AuditMatch {
		return &pb.AuditMatch{Event: &pb.AuditEvent{Change: &pb.Change{
			Kind: kind, GrantId: grantID, Subject: "alice", Resource: "db/**", Actions: []string{action}, ExpiresAt: timestamppb.New(now.Add(-age)),
		}}}
	}
	view := &explanationView{ExplainResponse: &pb.ExplainResponse{Decision: &pb.CheckResponse{Interval: &pb.Interval{}}}}
	view.PastGrants = selectPastGrants([]*pb.AuditMatch{
		newMatch(pb.Change_KIND_UNSPECIFIED, "g1", "read", time.Hour), newMatch(pb.Change_GRANT_CREATED, "g2", "write", 2*time.Hour),
		newMatch(pb.Change_GRANT_RENEWED, "g1", "read", 24*time.Hour), newMatch(pb.Change_GRANT_CREATED, "g1", "read", 48*time.Hour),
	}, model.Query{Subject: "alice", Action: "read", Resource: "db/orders"}, now, nil)
	response := httptest.NewRecorder()
	p := newPage(response, httptest.NewRequest(http.MethodGet, Path, nil))
	p.Caller = &wire.Caller{}
	p.renderTemplate(http.StatusOK, "explain", view)
	if body := response.Body.String(); len(view.PastGrants) != 1 || !strings.Contains(body, "expired at 2027-01-07 12:00:00 UTC") {
		t.Errorf("got %d past grants and:\n%s", len(view.PastGrants), body)
	}
}
