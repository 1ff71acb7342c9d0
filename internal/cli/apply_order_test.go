package cli_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/ops/importer"
	"polaris.example/grantd/internal/ops/manifest"
)

// listAllowedQueries returns a bit for each check that drawConfiguration can allow, which is set if the server allows it.
func (f *applyFixture) listAllowedQueries() (allowedBits uint) {
	for index := range 12 {
		explanation, err := f.server.Explain(f.Context(), &pb.CheckRequest{
			Subject: fmt.Sprint("u", index/4), Action: []string{"read", "write"}[index/2%2], Resource: []string{"a", "b"}[index%2],
		})
		if err != nil {
			f.Error(err)
		} else if explanation.Decision.Allowed {
			allowedBits |= 1 << index
		}
	}
	return allowedBits
}

// observingWriter collects the checks that are allowed after any batch.
type observingWriter struct {
	*applyFixture
	mutex       sync.Mutex
	allowedBits uint
	// refusedBits has the checks that were refused after any step of a steppingWriter.
	refusedBits uint
}

func (w *observingWriter) BatchWrite(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	response, err := w.server.BatchWrite(ctx, request)
	w.allowedBits |= w.listAllowedQueries()
	return response, err
}

// planFile returns the plan of content with --prune.
func (f *applyFixture) planFile(content string) *manifest.Plan {
	connection := f.connectAs("")
	file, err := manifest.ParseFile(strings.NewReader(content), new(importer.Format).ParseTime)
	testutil.RequireNoError(f, err)
	state, err := manifest.ReadState(f.Context(), connection, file.Owner, file.Items)
	testutil.RequireNoError(f, err)
	plan, err := manifest.NewPlan(state, file.Items, manifest.Options{Owner: file.Owner, Prune: true})
	testutil.RequireNoError(f, err)
	return plan
}

// applyAndObserve applies content with --prune, and returns the checks that were allowed at any point.
func (f *applyFixture) applyAndObserve(content string) (allowedBits uint) {
	writer := &observingWriter{applyFixture: f}
	_, err := f.planFile(content).Apply(f.Context(), writer)
	testutil.RequireNoError(f, err)
	return writer.allowedBits
}

func TestLargeApplyAllowsOnlyWhatTheOldOrTheNewFileAllows(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	f, random := newApplyFixture(t), rand.New(rand.NewPCG(1, 0))
	for round := range 100 {
		content, _ := drawConfiguration(random)
		// These grants keep the change from being atomic.
		filler := "grants:\n"
		for index := range 51 {
			filler += fmt.Sprintf("  - {subject: other%d, resource: round%d, actions: read}\n", index, round)
		}
		before := f.listAllowedQueries()
		content = strings.Replace(content, "grants:\n", filler, 1)
		during := f.applyAndObserve(content)
		f.expectCommand(0, content, "apply - --prune --exit-code", "No changes")
		if excess := during &^ (before | f.listAllowedQueries()); excess != 0 {
			t.Fatalf("round %d allowed the checks %012b, which neither file allows:\n%s", round, excess, content)
		}
	}
}

func TestDenyRuleOutlastsAGroupThatIsPrunedWithIt(t *testing.T) {
	f := newApplyFixture(t)
	f.applyFile("owner: x\ndefault_ttl: 1d\ngroups: [{name: g}]\ndeny_rules: [{name: rule, resource: a, actions: read}]\n", "")
	f.runCommands("group add-member g u0 --ttl 1h", "grant --group g read a --ttl 1h")
	testutil.RequireEqual(t, "allowed checks", f.applyAndObserve("owner: x\n"), 0)
}

func TestPrunedGroupEndsBeforeItsDenyRuleMoves(t *testing.T) {
	f := newApplyFixture(t)
	const format = "owner: x\ndefault_ttl: 1d\ndeny_rules: [{name: rule, resource: %s, actions: read}]\n"
	f.applyFile(fmt.Sprintf(format, "a")+"groups: [{name: g}]\n", "")
	f.runCommands("group add-member g u0 --ttl 1h", "grant --group g read a --ttl 1h")
	testutil.RequireEqual(t, "allowed checks", f.applyAndObserve(fmt.Sprintf(format, "b")), 0)
}

func TestDenyRuleOutlastsTheAccessOfARemovedRequester(t *testing.T) {
	f := newApplyFixture(t)
	const format = "owner: x\ndefault_ttl: 1d\n" +
		"entitlements: [{name: e, resource: a, required_approvals: 0, actions: read, requesters: {subjects: [%s]}}]\n"
	f.applyFile(fmt.Sprintf(format, "u0"), "")
	_, err := f.connectAs("u0").RequestAccess(t.Context(), &pb.RequestAccessRequest{Entitlement: "e", Justification: "a test"})
	testutil.RequireNoError(t, err)
	f.runCommands("check u0 read a")
	f.applyFile(fmt.Sprintf(format, "u0")+"deny_rules: [{name: rule, resource: a, actions: read}]\n", "")
	testutil.RequireEqual(t, "allowed checks", f.applyAndObserve(fmt.Sprintf(format, "u1")), 0)
}

func TestApplyRemovesTheEarlierMembershipOfAConcurrentApply(t *testing.T) {
	const header = "owner: x\ndefault_ttl: 7d\ngroups: [{name: g}]\ngrants: [{group: g, resource: a, actions: read}]\n"
	f := newApplyFixture(t)
	f.applyFile(header, "")
	immediate := header + "memberships: [{group: g, subject: u0}]\n"
	delayed := header + fmt.Sprintf(
		"memberships: [{group: g, subject: u0, not_before: %s}]\n",
		time.Now().Add(24*time.Hour).Format(time.RFC3339),
	)
	// Both plans precede both applies, so each adds a membership.
	for _, plan := range []*manifest.Plan{f.planFile(immediate), f.planFile(delayed)} {
		_, err := plan.Apply(f.Context(), f.server)
		testutil.RequireNoError(t, err)
	}
	testutil.RequireEqual(t, "checks that the concurrent applies allow", f.listAllowedQueries(), 1)

	f.applyFile(delayed, "")
	testutil.RequireEqual(t, "checks that are allowed before not_before", f.listAllowedQueries(), 0)
	f.expectCommand(0, delayed, "apply - --exit-code", "No changes")
}
