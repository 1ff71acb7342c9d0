package cli_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

// steppingWriter sends the writes of a batch one at a time, unless it is atomic, and collects the checks that are allowed after each.
// It fails after remainingCount of them.
type steppingWriter struct {
	observingWriter
	remainingCount int
}

func (w *steppingWriter) BatchWrite(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	stepSize, response := 1, &pb.BatchWriteResponse{}
	if request.Atomic {
		stepSize = len(request.Writes)
	}
	for writes := range slices.Chunk(request.Writes, stepSize) {
		isObserved := request.Atomic || !strings.Contains(writes[0].String(), "filler")
		if isObserved {
			if w.remainingCount--; w.remainingCount < 0 {
				return nil, context.Canceled
			}
		}
		part, err := w.server.BatchWrite(ctx, &pb.BatchWriteRequest{Writes: writes, Atomic: request.Atomic})
		if err != nil {
			return nil, err
		}
		if response.Results = append(response.Results, part.Results...); isObserved {
			w.allowedBits |= w.listAllowedQueries()
		}
	}
	return response, nil
}

// applyInSteps applies at most stepCount writes of content with --prune, and returns the checks that were allowed after any.
func (f *applyFixture) applyInSteps(content string, stepCount int) (allowedBits uint) {
	f.Helper()
	writer := &steppingWriter{observingWriter{applyFixture: f}, stepCount}
	if _, err := f.planFile(content).Apply(f.Context(), writer); !errors.Is(err, context.Canceled) {
		testutil.RequireNoError(f, err)
	}
	return writer.allowedBits
}

// formatFillerConditions returns more new conditions than one atomic batch has. They concern no check.
func formatFillerConditions(round int) (content string) {
	for index := range 101 {
		content += fmt.Sprintf("  - {name: filler%d-%d, expression: 'true'}\n", round, index)
	}
	return content
}

func TestInterruptedApplyAllowsOnlyWhatOneOfItsFilesAllows(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f, random := newApplyFixture(t), rand.New(rand.NewPCG(seed, 1))
			for round := range 15 {
				content, groups := drawConfiguration(random)
				rules := "deny_rules:\n"
				if random.IntN(2) == 0 {
					rules += "  - {name: second, actions: write, resource: " + []string{"a", "b", `"**"`}[random.IntN(3)] + "}\n"
				}
				if seed%2 == 1 {
					content = strings.Replace(content, "conditions:\n", "conditions:\n"+formatFillerConditions(round), 1)
				}
				content = strings.Replace(content, "deny_rules:\n", rules, 1)
				before := f.listAllowedQueries()
				during := f.applyInSteps(content, random.IntN(12)) | f.applyInSteps(content, math.MaxInt)
				testutil.RequireEqual(t, "changes after the second run", len(f.planFile(content).Changes), 0)
				testutil.RequireEqual(t, "withheld items", len(f.planFile(content).Withheld), 0)
				if excess := during &^ (before | f.listAllowedQueries()); excess != 0 {
					t.Fatalf("round %d allowed the checks %012b, which neither file allows:\n%s", round, excess, content)
				}
				// Later files prune groups through which these records give access.
				f.applyInSteps(fmt.Sprintf("owner: other%d\ndefault_ttl: 1d\nmemberships: [{group: %s, subject: u2}]\n"+
					"grants: [{group: %s, actions: read, resource: b}]", round, groups[0], groups[1]), 3*random.IntN(2))
			}
		})
	}
}

func TestAdditionDoesNotReachTheMembersOfAPrunedGroup(t *testing.T) {
	f := newApplyFixture(t)
	f.applyFile(fileHeader+"groups: [{name: old}, {name: kept}]\nmemberships: [{group: old, subject: u0}]", "")
	f.runCommands("group add-member old u0 --ttl 1h", "group add-member kept --member-group old --ttl 1h")
	next := fileHeader + "groups: [{name: kept}]\ngrants: [{group: kept, actions: read, resource: a}]"
	testutil.RequireEqual(t, "allowed checks", f.applyInSteps(next, math.MaxInt), 0)
}

func TestNewMemberDoesNotReachOthersGrantsOfAPrunedSet(t *testing.T) {
	f := newApplyFixture(t)
	f.applyFile(fileHeader+"groups: [{name: g}]\naction_sets: [{name: s, actions: read}]", "")
	f.runCommands("grant --group g --action-set s a --ttl 1h")
	next := fileHeader + "groups: [{name: g}]\nmemberships: [{group: g, subject: u0}]"
	testutil.RequireEqual(t, "allowed checks", f.applyInSteps(next, math.MaxInt), 0)
}

func TestExemptionDoesNotReachARemovedRequester(t *testing.T) {
	for _, requesters := range []string{"u1", "u2"} {
		t.Run(requesters, func(t *testing.T) {
			f := newApplyFixture(t)
			const format = fileHeader + "groups: [{name: g}]\ndeny_rules: [{name: r, resource: a, actions: read, except_groups: g}]\n" +
				"entitlements: [{name: e, resource: a, required_approvals: 0, actions: read, requesters: {subjects: [%s]}}]\n"
			f.applyFile(fmt.Sprintf(format, "u0, u1"), "")
			_, err := f.connectAs("u0").RequestAccess(t.Context(), &pb.RequestAccessRequest{Entitlement: "e", Justification: "a test"})
			testutil.RequireNoError(t, err)
			next := fmt.Sprintf(format, requesters) + "memberships: [{group: g, subject: u0}]"
			testutil.RequireEqual(t, "allowed checks", f.applyInSteps(next, math.MaxInt), 0)
			f.applyFile(next, "", "No changes")
		})
	}
}

func TestRefusedApplyRenewsNoGrantBeyondItsDenyRule(t *testing.T) {
	f := newApplyFixture(t)
	f.runCommands("group create a", "group create b", "group add-member a --member-group b --ttl 9d", "grant u1 read a --ttl 36h")
	const content = fileHeader + "deny_rules: [{name: r, resource: a, actions: read}]\ngrants: [{subject: u0, actions: read, resource: a}]\n"
	f.applyFile(content, "")
	testutil.RequireNoError(t, f.server.AdvanceTime(13*time.Hour))
	f.expectCommand(2, content+"memberships: [{group: b, member_group: a}]", "apply -", "member_group=a")
	testutil.RequireNoError(t, f.server.AdvanceTime(12*time.Hour))
	testutil.RequireEqual(t, "allowed checks", f.listAllowedQueries(), 0)
}

func TestChangeWithoutASafeOrderIsRefused(t *testing.T) {
	f := newApplyFixture(t)
	formatFile := func(offset int, actions string) string {
		content := fileHeader + "deny_rules:\n"
		for index := range 101 {
			content += fmt.Sprintf("- {name: r%d, resource: r%d, actions: [%s]}\n", index, (index+offset)%101, actions)
		}
		return content
	}
	f.expectCommand(0, formatFile(0, "read"), "apply -")
	f.expectNoWrite(func() { f.expectCommand(2, formatFile(1, "read"), "apply -", "apply the change in parts") })
	f.expectCommand(0, formatFile(0, "read, write"), "apply -", "101 to update")
	f.expectCommand(0, formatFile(0, "write"), "apply -", "101 to update")
}

func TestKnownIssueLargeApplyInterruptsAMovedMember(t *testing.T) {
	f := newApplyFixture(t)
	const format = fileHeader + "groups: [{name: old}, {name: new}]\nmemberships: [{group: %s, subject: u0}]\n" +
		"grants:\n- {group: old, actions: read, resource: a}\n- {group: new, actions: read, resource: a}\n"
	f.applyFile(fmt.Sprintf(format, "old"), "")
	next := fmt.Sprintf(format, "new")
	for index := range 101 {
		next += fmt.Sprintf("- {subject: filler%d, actions: read, resource: a}\n", index)
	}
	testutil.ExpectFailure(t, "which both files allow", func() error {
		for range 4 {
			if f.applyInSteps(next, 1); f.listAllowedQueries() == 0 {
				return errors.New("an interrupted run refuses u0 read a, which both files allow")
			}
		}
		return nil
	})
}
