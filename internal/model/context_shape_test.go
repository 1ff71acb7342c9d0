package model

import (
	"strings"
	"testing"

	"polaris.example/grantd/internal/model/apierror"
)

func TestParseContextRefusesDeepAndWideTextBeforeDecoding(t *testing.T) {
	nestLists := func(depth int) string { return `{"a":` + strings.Repeat("[", depth) + strings.Repeat("]", depth) + "}" }
	for _, text := range []string{nestLists(MaxContextDepth - 1), `{"a":"\"` + strings.Repeat("[,", 2000) + `"}`} {
		if _, failure := ParseContext([]byte(text)); failure != nil {
			t.Errorf("%.40s: got %v, expected no error", text, failure)
		}
	}
	for _, text := range []string{nestLists(MaxContextDepth), nestLists(5000), `{"a":[` + strings.Repeat("0,", 10_000) + "0]}"} {
		var failure *apierror.Error
		allocationCount := testing.AllocsPerRun(2, func() { _, failure = ParseContext([]byte(text)) })
		if failure == nil || failure.Reason != apierror.LimitExceeded || allocationCount > 20 {
			t.Errorf("%.40s: got %v after %v allocations, expected LIMIT_EXCEEDED after at most 20", text, failure, allocationCount)
		}
	}
}
