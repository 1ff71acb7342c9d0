package manifest

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func parseContent(content string) (*File, error) {
	return ParseFile(strings.NewReader(content), func(text string) (time.Time, error) { return time.Parse(time.RFC3339, text) })
}

func TestEquivalentSpellingsGiveTheSameItems(t *testing.T) {
	const expected = "grant subject=007 resource=no map[actions:[read] delegation_depth:[1] resource:[no] subject:[007] ttl:[1d]]"
	for _, content := range []string{
		"owner: x\ngrants:\n- {subject: '007', actions: [read], resource: 'no', ttl: 1d, delegation_depth: 1}",
		"\ufeff---\r\nOwner: x\r\ndefault-ttl: 24h\r\ngroups:\r\nGrants:\r\n" +
			"- {subject: [007], actions: read, resource: no, Delegation-Depth: 1}\r\n---\r\n",
		`{"owner": "x", "grants": [{"subject": "007", "actions": ["read"], "resource": "no", "ttl": "86400s", "delegation_depth": 1}]}`,
		"owner: x\ngrants:\n- {<<: {actions: &r read, ttl: 1d}, subject: 007, actions: [*r, read], resource: no, delegation_depth: 1}",
	} {
		file, err := parseContent(content)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "item count", len(file.Items), 1)
		testutil.RequireEqual(t, "item", fmt.Sprint(file.Items[0].GetKey(), " ", flattenSpec(file.Items[0].Spec)), expected)
	}
}

// A new field of the API becomes a key of files and of Terraform. One that the cluster sets would be a permanent difference.
func TestEveryDeclaredFieldIsOneThatAPlanWrites(t *testing.T) {
	for kind, expected := range map[*Kind]string{
		Group:      "admins description name",
		ActionSet:  "actions name",
		Condition:  "expression name required_groups",
		DenyRule:   "action_sets actions except_groups expires_at name not_before reason resource ttl",
		Role:       "group role scopes subject",
		Membership: "expires_at group member_group not_before reason subject ttl",
		Grant:      "action_sets actions condition delegation_depth expires_at group not_before reason resource subject ttl",
		Entitlement: "action_sets actions additional_resources approval_timeout approvers break_glass delegates description " +
			"max_sign_in_age max_ttl name requesters required_approvals resource ticket_pattern",
	} {
		names := slices.Sorted(slices.Values(listFieldNames(kind.prototype.ProtoReflect())))
		testutil.RequireEqual(t, kind.Name+" fields that undeclaredFields lacks", strings.Join(names, " "), expected)
	}
}

func TestSurrogatePairOfJSONIsOneCharacter(t *testing.T) {
	file, err := parseContent(`{"owner": "x", "groups": [{"name": "\ud83d\ude00\\ud83d\\ude00"}]}`)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "name", file.Items[0].GetText("name"), "\U0001F600"+`\ud83d\ude00`)
}

func TestAmbiguousOrOversizedContentIsRefused(t *testing.T) {
	for content, expected := range map[string]string{
		"groups: []":              "line 1: owner is required",
		"owner: a\n---\nowner: b": "line 2: a second document",
		"owner: x\nroles: [{role: checker, subject: a, scopes: []}]":                          "line 2: scopes is empty",
		"owner: x\nconditions:\n- name: a\n  expression: !context.a b":                        "line 4: expression:",
		"owner: x\ngroups: {name: a}":                                                         "line 2: groups: expected a list",
		"owner: x\ntests: [{subject: a, action: b, resource: c}]":                             "lacks the key expect",
		"owner: x\ngrants: [{subject: &a [" + strings.Repeat("a,", 3000) + "], actions: *a}]": "exceeds the limit",
	} {
		if _, err := parseContent(content); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.80q: the error is %v, expected %q", content, err, expected)
		}
	}
}

func FuzzParseFile(f *testing.F) {
	example, err := os.ReadFile("../../../docs/examples/payments.yaml")
	testutil.RequireNoError(f, err)
	f.Add(string(example))
	f.Add("owner: x\ngrants: &a [*a, {<<: *a, subject: *a}]\ntests: [{context: &c {a: *c}}]")
	f.Fuzz(func(t *testing.T, content string) {
		file, err := parseContent(content)
		if err != nil {
			return
		}
		plan, err := file.PlanWithFixtures(time.Now())
		if err == nil {
			testutil.RequireEqual(t, "created and omitted items", len(plan.Changes)+len(plan.Warnings), len(file.Items)+len(file.Fixtures))
		}
	})
}

func TestFileMustStateThatAnEntitlementNeedsNoApproval(t *testing.T) {
	for terms, isAccepted := range map[string]bool{
		"": false, ", break_glass: false": false, ", approvers: {subjects: b}": false,
		", required_approvals: 0": true, ", break_glass: true": true,
	} {
		file, err := parseContent("owner: x\nentitlements: [{name: e, resource: a, actions: read, requesters: {subjects: a}" + terms + "}]")
		testutil.RequireNoError(t, err)
		_, err = file.PlanWithFixtures(time.Now())
		testutil.RequireEqual(t, "acceptance with the terms "+terms, err == nil, isAccepted)
	}
}
