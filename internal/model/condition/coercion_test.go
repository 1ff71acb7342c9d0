package condition

import (
	"go/build"
	"slices"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestJSONValuesHaveTheirPlainMeaning(t *testing.T) {
	for _, test := range []struct {
		expression, value string
		// wasAllowed is the result before format 6.
		wasAllowed, isAllowed bool
	}{
		{`context.a + 1 <= 10`, `3`, false, true},
		{`context.a + 1 <= 10`, `9.5`, false, false},
		{`1 - context.a < -1.25 && int(context.a * 2) == 5`, `2.5`, false, true},
		{`int(context.a + 1) / 2 == 2 && context.a * context.a + 1u == 17u`, `4`, false, true},
		{`context.a % 100 < 50 && context.a % context.a == 0`, `107`, false, true},
		{`context.a % 100 < 50`, `7.5`, false, false},
		{`context.a * 9007199254740991 % 2 == 0`, `9007199254740991`, false, false},
		{`double(context.a * 119) / 100.0 > 1000`, `841`, false, true},
		{`context.a / 2.0 == 1.5 && context.a + 0.5 == 3.5`, `3`, true, true},
		{`context.a + "b" == "ab" && [1, 2].exists_one(x, x == 1)`, `"a"`, true, true},
		{`context.a + 1 > 0`, `"1"`, false, false},
		{`string(context.a) != "1234567"`, `1234567`, true, false},
		{`string(context.a) == "1234567.5" && string(0.0) == "0" && string(true) == "true"`, `1234567.5`, false, true},
		{`cidr("10.0.0.0/8").containsIP(context.a)`, `"::ffff:10.1.2.3"`, false, true},
		{`!cidr("10.0.0.0/8").containsIP(ip(context.a))`, `"::ffff:10.1.2.3"`, false, false},
		{`isIP(context.a) && ip(context.a).family() == 4`, `"::FFFF:a01:203"`, false, true},
		{`cidr("2001:db8::/32").containsIP(context.a) && cidr("10.0.0.0/8").ip() == ip("10.0.0.0")`, `"2001:db8::1"`, true, true},
		{`now.isWithin(duration("15m"), context.a)`, `"2027-01-15t08:00:00z"`, false, true},
		{`now.isAfter(timestamp(context.a) - duration("1m"))`, `1800000000`, false, true},
		{`timestamp(context.a).getHours("Europe/Berlin") == 11`, `"2027-01-11T10:00:00Z"`, true, true},
	} {
		testutil.RequireEqual(t, "the refusal of "+test.expression, Validate("expression", test.expression), nil)
		for coercesValues, expected := range map[bool]bool{false: test.wasAllowed, true: test.isAllowed} {
			program := GetProgram(Source{Expression: test.expression, CoercesValues: coercesValues})
			result := program.Evaluate(parseContext(t, `{"a": `+test.value+`}`), testInterval)
			if result.Reason == pb.Reason_ALLOWED != expected {
				t.Errorf("%s gives %+v for %s with CoercesValues = %t", test.expression, result, test.value, coercesValues)
			}
		}
	}
	result := getCoercingProgram(`context.absent + 1 > 0`).Evaluate(parseContext(t, `{}`), testInterval)
	testutil.RequireEqual(t, "the reason for a missing operand", result.Reason, pb.Reason_CONTEXT_MISSING)
}

func TestCallsThatCannotSucceedAreRefused(t *testing.T) {
	for expression, expected := range map[string]string{
		`now.isBefore("2099-07-01")`:                                  "2027-07-01T00:00:00Z",
		`now.isWithin(duration("1h"), true)`:                          "Unix seconds",
		`context.a / 2 == 1`:                                          "int(context.a)",
		`context.a * 119 / 100 <= 1000`:                               "int(context.a)",
		`(context.a + context.b) / 2 <= 10`:                           "int(context.a)",
		`-context.a / 2 == 1 || (context.b ? context.a : 2) / 2 == 1`: "int(context.a)",
		`context.sizes.all(size, size / 1024 <= 10)`:                  "int(context.a)",
		`100 / context["a"] == 1`:                                     "int(context.a)",
		`timestamp(context.a).getHours("Europe/Berlim") > 9`:          "Europe/Berlim",
		`timestamp(context.a).getDayOfWeek("Local") in [1,2]`:         "Local",
	} {
		if failure := Validate("expression", expression); failure == nil || !strings.Contains(failure.Message, expected) {
			t.Errorf("the refusal of %s is %v, expected %q", expression, failure, expected)
		}
	}
}

// Package time falls back to the files of the Go installation, so no test on a machine with Go can show that a zone is missing.
func TestConditionsEmbedTheTimeZones(t *testing.T) {
	sources, err := build.ImportDir(".", 0)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "the package imports time/tzdata", slices.Contains(sources.Imports, "time/tzdata"), true)
}

// Version 0.5.0 accepted these divisions, and no check satisfied them.
func TestStoredDivisionOfAContextsNumberDoesNotTruncate(t *testing.T) {
	for expression, value := range map[string]string{
		`context.a * 119 / 100 > 1000`: `841`, `context.a * 119 / 100 <= 1000`: `10.5`, `(context.a + 0) / 1024 > 1`: `2047`,
		`context.a % 10 / 2 > 3`: `7`, `context.a.all(size, size / 1024 <= 10)`: `[1024]`,
	} {
		result := getCoercingProgram(expression).Evaluate(parseContext(t, `{"a": `+value+`}`), testInterval)
		testutil.RequireEqual(t, "the result of "+expression, result.Reason, pb.Reason_ALLOWED)
	}
}
