package manifest

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"polaris.example/grantd/internal/base/testutil"
)

const (
	conditionHeader = "owner: x # é😀\nconditions:\n- name: a\n  expression: "
	ruleHeader      = "owner: x\ndeny_rules:\n- name: a\n  "
)

// listEncodings returns content with each line end and byte order mark that editors write.
func listEncodings(t *testing.T, content string) []string {
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(content)
	testutil.RequireNoError(t, err)
	return []string{content, "\ufeff" + strings.ReplaceAll(content, "\n", "\r\n"), wide}
}

func TestValueThatYAMLWouldAlterIsRefusedAtItsLine(t *testing.T) {
	for content, expected := range map[string]string{
		conditionHeader + "! context.a":                                           `line 4: expression: "!" is read as a YAML tag`,
		conditionHeader + "! (context.a || context.b)":                            "line 4: expression:",
		conditionHeader + "&anchor ! context.a":                                   "line 4: expression:",
		conditionHeader + "&anchor # text\n    ! context.a":                       "line 4: expression:",
		conditionHeader + "\n    !\n    context.a":                                "line 5: expression:",
		conditionHeader + `! "a" `:                                                "line 4: expression:",
		conditionHeader + "!!context.a true":                                      "line 4: expression:",
		conditionHeader + "context.a // first\n    && context.b":                  "has a comment",
		conditionHeader + ">\n    context.a // first\n    && context.b":           "has a comment",
		conditionHeader + "'context.a == ''b'' // first\n    && context.b'":       "has a comment",
		"{owner: é😀, grants: [{subject: ! 'user:bob'}]}":                          "line 1: subject:",
		"owner: x\ntests: [{context: {a: ! true}}]":                               `line 2: a: "!" is read`,
		ruleHeader + "except_groups: ! [staff]":                                   "line 4: except_groups:",
		ruleHeader + "except_groups: !not [staff]":                                "line 4: except_groups:",
		ruleHeader + "actions:\n  - deploy\n   - delete":                          `line 5: actions: "deploy - delete" continues`,
		ruleHeader + "actions: [deploy delete]":                                   "line 4: actions: \"deploy delete\" has white space",
		ruleHeader + "actions:\n    -deploy":                                      `starts with "-"`,
		ruleHeader + "resource: prod/web, prod/api":                               "has a comma",
		ruleHeader + "resource: “prod/web”":                                       "typographic",
		"owner: x\ngrants:\n- subject:\n  - user:alice\n    user:bob":             "line 4: subject:",
		"owner: x\ngrants:\n- subject: [user:alice user:bob]":                     "line 3: subject:",
		"owner: x\ngroups:\n- description: &a b\n    c\n  name: *a":               "line 3: name:",
		"owner: x\ngroups:\n" + strings.Repeat("  - name: a\n", 50) + "   b: c":   "line 53: did not find",
		"owner: x\ngroups:\n- name: *missing\n- name: b":                          "line 3: unknown anchor",
		"owner: x\n\n# \x01":                                                      "line 3: the control character U+0001",
		"{\"owner\": \"x\",\n\"groups\": [{\"name\": \"\\ud83d\"}]}":              "line 2: a string has an escaped surrogate",
		"{\"owner\": \"x\",\n\"groups\": [\n{\"name\": \"a\", \"name\": \"b\"}]}": `line 3: mapping key "name" already defined`,
	} {
		for _, encoded := range listEncodings(t, content) {
			if _, err := parseContent(encoded); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%.120q: the error is %v, expected %q", encoded, err, expected)
			}
		}
	}
	if _, err := parseContent("owner: x\n# M\xfcller\n"); err == nil || !strings.Contains(err.Error(), "line 2: the byte 0xfc") {
		t.Errorf("the error is %v, expected one that names the byte and its line", err)
	}
}

func TestUnambiguousValueIsTakenAsWritten(t *testing.T) {
	for _, c := range []struct{ content, field, expected string }{
		{conditionHeader + `"! context.a"`, "expression", "! context.a"},
		{conditionHeader + "!!str context.a", "expression", "context.a"},
		{conditionHeader + "context.a &&\n    ! context.b", "expression", "context.a && ! context.b"},
		{conditionHeader + "|-\n    ! context.a // first\n    && context.b", "expression", "! context.a // first\n&& context.b"},
		{conditionHeader + "context.a == 'https://a'\n    && context.b", "expression", "context.a == 'https://a' && context.b"},
		{conditionHeader + "'context.a // only' # text", "expression", "context.a // only"},
		{ruleHeader + "resource: 'a, b'\n  reason: one,\n    two", "resource", "a, b"},
		{"owner: x\ngroups:\n- name: &a Sales Team\n  description:\n", "name", "Sales Team"},
		{"owner: x\ngrants:\n- subject: CN=Alice Smith,O=Example", "subject", "CN=Alice Smith,O=Example"},
		{"\t{\"owner\"\n:\t\"x\", \"grants\": [{\"resource\": \"reports\\/q1\", \"reason\": null}]}", "resource", "reports/q1"},
	} {
		for _, encoded := range listEncodings(t, c.content) {
			file, err := parseContent(encoded)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, c.field, file.Items[0].GetText(c.field), c.expected)
		}
	}
}

func TestContextKeepsDatesAndLeadingZerosAsText(t *testing.T) {
	file, err := parseContent("owner: x\ntests:\n- {subject: a, action: b, resource: c, expect: deny, context: {a: [2027-03-01, 01234, 1.5]}}")
	testutil.RequireNoError(t, err)
	values := file.Assertions[0].Request.Context.AsMap()["a"]
	testutil.RequireEqual(t, "values", fmt.Sprintf("%#v", values), `[]interface {}{"2027-03-01", "01234", 1.5}`)
}
