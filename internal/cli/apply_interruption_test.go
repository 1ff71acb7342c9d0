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
			allowedBits := w.listAllowedQueries()
			w.allowedBits, w.refusedBits = w.allowedBits|allowedBits, w.refusedBits|^allowedBits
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
	t.Parallel()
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

// formatFillers returns 101 lines with format, which has a verb for the name of a subject.
func formatFillers(format string) (content string) {
	for index := range 101 {
		content += fmt.Sprintf(format, fmt.Sprint("filler", index))
	}
	return content
}

// findInterruption applies previous, and then next one step at a time. It fails once the check u0 read a is refused.
func (f *applyFixture) findInterruption(previous, next string) error {
	f.applyFile(previous, "")
	for len(f.planFile(next).Changes) > 0 {
		if f.applyInSteps(next, 1); f.listAllowedQueries()&1 == 0 {
			return errors.New("an interrupted run refuses u0 read a, which both files allow")
		}
	}
	return nil
}

const moveFormat = fileHeader + "groups: [%s]\nmemberships:\n%sgrants:\n%s"

func TestLargeApplyDoesNotInterruptAMovedMember(t *testing.T) {
	const oldGrant, newGrant = "- {group: old, actions: read, resource: a}\n", "- {group: new, actions: read, resource: a}\n"
	const oldMember, newMember = "- {group: old, subject: %s}\n", "- {group: new, subject: %s}\n"
	const bothGroups, directGrant = "{name: old}, {name: new}", "- {subject: %s, actions: read, resource: a}\n"
	formatAll := func(format string) string { return fmt.Sprintf(format, "u0") + formatFillers(format) }
	formatFile := func(groups, members, grants string) string { return fmt.Sprintf(moveFormat, groups, members, grants) }
	for name, files := range map[string][2]string{
		"beside new grants": {
			formatFile(bothGroups, fmt.Sprintf(oldMember, "u0"), oldGrant+newGrant),
			formatFile(bothGroups, fmt.Sprintf(newMember, "u0"), oldGrant+newGrant+formatFillers(directGrant)),
		},
		"with its grant": {
			formatFile(bothGroups, fmt.Sprintf(oldMember, "u0")+fmt.Sprintf(newMember, "filler0"), oldGrant),
			formatFile(bothGroups, formatAll(newMember), newGrant),
		},
		"into a new group": {
			formatFile("{name: old}", formatAll(oldMember), oldGrant), formatFile("{name: new}", formatAll(newMember), newGrant),
		},
		"from direct grants": {
			formatFile(bothGroups, "", newGrant+formatAll(directGrant)), formatFile(bothGroups, formatAll(newMember), newGrant),
		},
	} {
		t.Run(name, func(t *testing.T) {
			testutil.RequireNoError(t, newApplyFixture(t).findInterruption(files[0], files[1]))
		})
	}
}

func TestLargeApplyOfMembersAndGrantsKeepsWhatBothFilesAllow(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	f, random := newApplyFixture(t), rand.New(rand.NewPCG(0, 3))
	drawLines := func(count int, format string, choices ...string) (lines string) {
		for _, index := range random.Perm(3 * len(choices))[:count] {
			lines += fmt.Sprintf(format, index%3, choices[index/3])
		}
		return lines
	}
	access := []string{"actions: read, resource: a", "actions: write, resource: a", "actions: read, resource: b"}
	groupGrants := ""
	for round := range 15 {
		if round%3 == 0 {
			groupGrants = drawLines(4, "- {group: g%d, %s}\n", access...)
		}
		content := fmt.Sprintf(moveFormat, "{name: g0}, {name: g1}, {name: g2}",
			drawLines(4, "- {subject: u%d, group: %s}\n", "g0", "g1", "g2"),
			groupGrants+drawLines(2, "- {subject: u%d, %s}\n", access...)+
				formatFillers(fmt.Sprintf("- {subject: %%s, actions: read, resource: filler%d}\n", round%2)))
		before, writer := f.listAllowedQueries(), &steppingWriter{observingWriter{applyFixture: f}, math.MaxInt}
		_, err := f.planFile(content).Apply(t.Context(), writer)
		testutil.RequireNoError(t, err)
		after := f.listAllowedQueries()
		if excess, lost := writer.allowedBits&^(before|after), writer.refusedBits&before&after; excess|lost != 0 {
			t.Fatalf("round %d allowed the checks %012b of neither file, and refused the checks %012b of both", round, excess, lost)
		}
	}
}

func TestExemptionDoesNotReachADelegationOfAMovedMember(t *testing.T) {
	f := newApplyFixture(t)
	formatFile := func(group, exemptMember string) string {
		return fmt.Sprintf(moveFormat, "{name: old}, {name: new}, {name: exempt}",
			formatFillers("- {group: "+group+", subject: u1%s}\n")+"- {group: "+group+", subject: u2}\n- {subject: u0, group: "+exemptMember+"}\n",
			"- {group: old, actions: read, resource: a, delegation_depth: 1}\n") +
			"deny_rules: [{name: r, resource: a, actions: read, except_groups: exempt}]"
	}
	f.applyFile(formatFile("old", "new"), "")
	grants, err := f.connectAs("").ListGrants(t.Context(), &pb.ListGrantsRequest{Group: "old"})
	testutil.RequireNoError(t, err)
	_, err = f.connectAs("u2").Delegate(t.Context(),
		&pb.DelegateRequest{ParentGrantId: grants.Grants[0].GrantId, Subject: "u0", Actions: []string{"read"}, Resource: "a"})
	testutil.RequireNoError(t, err)
	// The delegator and the delegate are in different batches of 100 writes.
	next := formatFile("new", "exempt")
	testutil.RequireEqual(t, "allowed checks", f.applyInSteps(next, math.MaxInt), 0)
}

func TestKnownIssueLargeApplyInterruptsMembersThatMoveWithAGrant(t *testing.T) {
	formatFile := func(group string) string {
		member := "- {group: " + group + ", subject: %s}\n"
		members := fmt.Sprintf(member, "u0") + formatFillers(member) + "- {group: new, subject: u1}\n"
		return fmt.Sprintf(moveFormat, "{name: old}, {name: new}", members, "- {group: "+group+", actions: read, resource: a}")
	}
	f := newApplyFixture(t)
	testutil.ExpectFailure(t, "which both files allow", func() error { return f.findInterruption(formatFile("old"), formatFile("new")) })
}
