package cli_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

// drawConfiguration returns a valid file and its groups. All files share a few names, so that each changes the items of the last.
func drawConfiguration(random *rand.Rand) (content string, groups []string) {
	drawText := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	for _, index := range random.Perm(4)[:2+random.IntN(3)] {
		groups = append(groups, fmt.Sprint("g", index))
	}
	content = "owner: x\ndefault_ttl: " + drawText("1d", "30d") + "\n"
	addSection := func(name string, count int, formatItem func(index int) string) {
		content += name + ":\n"
		for index := range count {
			content += "  - {" + formatItem(index) + "}\n"
		}
	}
	actions := []string{"actions: read", "actions: [read, write]", "action_sets: set"}
	addSection("groups", len(groups), func(index int) string { return "name: " + groups[index] + drawText("", ", admins: {subjects: u0}") })
	addSection("action_sets", 1, func(int) string { return "name: set, " + drawText("actions: write", actions[0], actions[1]) })
	addSection("conditions", 1, func(int) string { return "name: member, required_groups: " + drawText(groups...) })
	nestingCount := random.IntN(len(groups))
	addSection("memberships", nestingCount+3, func(index int) string {
		if index < nestingCount {
			return "group: " + groups[index] + ", member_group: " + groups[index+1]
		}
		return fmt.Sprintf("group: %s, subject: u%d", drawText(groups...), index-nestingCount)
	})
	addSection("grants", random.IntN(8), func(int) string {
		return drawText("subject: u0", "group: "+drawText(groups...)) + ", resource: " + drawText("a, ", "b, ") + drawText(actions...) +
			drawText("", "", ", condition: member")
	})
	addSection("deny_rules", random.IntN(2), func(int) string {
		return "name: rule, resource: a, " + drawText(actions...) + drawText("", ", except_groups: "+drawText(groups...))
	})
	addSection("entitlements", random.IntN(2), func(int) string {
		return "name: access, resource: a, required_approvals: 0, requesters: {stored_groups: " + drawText(groups...) + "}, " +
			drawText(actions...)
	})
	addSection("roles", random.IntN(2), func(int) string {
		return "role: issuer, subject: u1, scopes: [{resource: " + drawText("a", "b") + ", max_ttl: " + drawText("1h", "2h") + "}]"
	})
	return content, groups
}

func TestAnyHistoryOfFilesAnswersAsItsLastFileAlone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f, random := newApplyFixture(t), rand.New(rand.NewPCG(seed, 0))
			for range 12 {
				content, groups := drawConfiguration(random)
				f.applyFile(content, "--prune")
				content += "tests:\n"
				for index := range 12 {
					check := &pb.CheckRequest{
						Subject: fmt.Sprint("u", index/4), Action: []string{"read", "write"}[index/2%2], Resource: []string{"a", "b"}[index%2],
					}
					explanation, err := f.server.Explain(t.Context(), check)
					testutil.RequireNoError(t, err)
					content += fmt.Sprintf("  - {subject: %s, action: %s, resource: %s, expect: %s}\n", check.Subject, check.Action, check.Resource,
						map[bool]string{true: "allow", false: "deny"}[explanation.Decision.Allowed])
				}
				f.expectCommand(0, content, "test -", "12 passed")
				if group := groups[random.IntN(len(groups))]; random.IntN(2) == 0 {
					f.runCommands("group add-member "+group+" u2 --ttl 1h", "grant --group "+group+" write b --ttl 1h", "group delete "+group)
				}
			}
		})
	}
}

func TestEveryFileInTheManualPassesItsAssertions(t *testing.T) {
	f := newApplyFixture(t)
	for _, name := range []string{"modelling.md", "configuration-files.md"} {
		page, err := os.ReadFile("../../docs/" + name)
		testutil.RequireNoError(t, err)
		blocks := regexp.MustCompile("(?s)```yaml\n(.*?)```").FindAllStringSubmatch(string(page), -1)
		testutil.RequireEqual(t, name+" has a file", len(blocks) > 0, true)
		for _, block := range blocks {
			if !strings.HasPrefix(block[1], "owner:") {
				block[1] = "owner: x\ndefault_ttl: 1d\n" + block[1]
			}
			f.expectCommand(0, block[1], "test -", " 0 failed")
		}
	}
}
