package condition

import (
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

// testInterval starts at 2027-01-15T08:00:00Z.
var testInterval = model.Interval{Earliest: 1_800_000_000e9, Latest: 1_800_000_002e9}

func parseContext(t testing.TB, text string) model.Context {
	parsed, failure := model.ParseContext([]byte(text))
	testutil.RequireEqual(t, "the refusal of "+text, failure, nil)
	return parsed
}

func getCoercingProgram(expression string) *Program {
	return GetProgram(Source{Expression: expression, CoercesValues: true})
}

func TestOnlyATrueExpressionAllows(t *testing.T) {
	const (
		allowed, failed    = pb.Reason_ALLOWED, pb.Reason_CONDITION_FAILED
		missing, uncertain = pb.Reason_CONTEXT_MISSING, pb.Reason_VALIDITY_UNCERTAIN
		isRecent           = `now.isWithin(duration("10s"), context.at)`
		isInternal         = `cidr("10.0.0.0/8").containsIP(context.ip)`
	)
	for _, test := range []struct {
		expression, fields string
		expected           pb.Reason
	}{
		{`context.mfa == true`, `{"mfa": true}`, allowed},
		{`context.mfa == true`, `{"mfa": false}`, failed},
		{`context.mfa == true`, `{"mfa": "true"}`, failed},
		{`context.mfa == true`, `{"mfa": null}`, failed},
		{`context.mfa == true`, ``, missing},
		{`context.mfa != true`, `{}`, missing},
		{`context.mfa`, `{"mfa": [1]}`, failed},
		{`context.device.managed`, `{"device": {"managed": true}}`, allowed},
		{`context.device.managed`, `{"device": {}}`, missing},
		{`context["a-b"] <= 100 && size(context) == 1`, `{"a-b": 100}`, allowed},
		{`size(context) == 1`, `{"a": 1, "grantd_url_root": "wiki"}`, allowed},
		{`context.a || context.b`, `{"b": true}`, allowed},
		{`has(context.a) || "a" in context`, `{"b": true}`, failed},
		{`context.a.exists(x, x in context.b)`, `{"a": [1,2,3,4,5,6,7,8,9,10], "b": [10]}`, allowed},
		{`context.a.matches("^INC-[0-9]+$")`, `{"a": "INC-1"}`, allowed},
		{isInternal, `{"ip": "10.1.2.3"}`, allowed},
		{isInternal, `{"ip": "192.0.2.1"}`, failed},
		{"!" + isInternal, `{"ip": "x"}`, failed},
		{isRecent, `{"at": 1799999995}`, allowed},
		{isRecent, `{"at": "2027-01-15T08:00:00Z"}`, allowed},
		{`now.isAfter(context.at)`, `{"at": 1800000000.5}`, uncertain},
		{isRecent, `{"at": 1799999990}`, failed},
		{isRecent, `{"at": 1799999995000}`, failed},
		{isRecent, `{"at": 1799999991}`, uncertain},
		{"!" + isRecent, `{"at": 1799999991}`, uncertain},
		{`now.isAfter(1800000001) || now.isBefore(1800000001)`, ``, uncertain},
		{`now.isAfter(1800000000) && now.isBefore(timestamp("2030-01-01T00:00:00Z"))`, ``, allowed},
		{`now.isWithin(context.a, 1) || context.a.isAfter(1)`, `{"a": "x"}`, failed},
	} {
		testutil.RequireEqual(t, "the refusal of "+test.expression, Validate("expression", test.expression), nil)
		if result := getCoercingProgram(test.expression).Evaluate(parseContext(t, test.fields), testInterval); result.Reason != test.expected {
			t.Errorf("%s with %s gives %+v, expected %v", test.expression, test.fields, result, test.expected)
		}
	}
}

func TestATestOfTheTimeBoundsTheResult(t *testing.T) {
	result := getCoercingProgram(`now.isWithin(duration("10s"), 1799999995)`).Evaluate(model.Context{}, testInterval)
	testutil.RequireEqual(t, "result", result, Result{Reason: pb.Reason_ALLOWED, NotBefore: 1_799_999_985e9, ExpiresAt: 1_800_000_005e9})
}

func TestUnsuitableExpressionsAreRefused(t *testing.T) {
	for expression, expected := range map[string]string{
		`context.mfa ==`: "line 1, column 15",
		`request.mfa`:    "the variables are",
		"[1]" + strings.Repeat(".map(x, {x: x})", 60) + " == []":       "keys of a map",
		`[context.a, request].size() > 0`:                              "line 1, column 13",
		`1 + 1`:                                                        "expected bool",
		`now < timestamp("2030-01-01T00:00:00Z")`:                      "now.isBefore",
		`now.isWithin(duration("1 day"), context.at)`:                  "duration",
		`cidr("10.0.0.0/88").containsIP(context.ip)`:                   "10.0.0.0/88",
		`context.a.matches(context.b)`:                                 "string literal",
		`context.a.matches("a{900}")`:                                  "500",
		`context.a.all(x, context.a.all(y, x == y))`:                   "estimated cost",
		strings.Repeat("(", 1000) + "true" + strings.Repeat(")", 1000): "recursion",
	} {
		if failure := Validate("expression", expression); failure == nil || !strings.Contains(failure.Message, expected) {
			t.Errorf("the refusal of %.60s is %v, expected %q", expression, failure, expected)
		}
	}
}

func BenchmarkEvaluate(b *testing.B) {
	fields := parseContext(b, `{"mfa": true, "ip": "10.1.2.3", "mfa_at": 1800000000}`)
	for name, expression := range map[string]string{
		"flag": `context.mfa == true`, "network": `cidr("10.0.0.0/8").containsIP(context.ip)`,
		"age": `now.isWithin(duration("15m"), context.mfa_at)`, "missing": `context.absent == true`,
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				getCoercingProgram(expression).Evaluate(fields, testInterval)
			}
		})
	}
}
