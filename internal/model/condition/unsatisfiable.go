package condition

import (
	"cel.dev/cel-go/common/types"

	"polaris.example/grantd/internal/model"
)

// IsUnsatisfiable reports whether expression is certainly false for every context, from start until end, in every cluster format.
// It evaluates expression without the variable "context". Each use of that is an error, which CEL discards only if no value could
// change the result. So it does not recognize a contradiction between two tests of the context.
func IsUnsatisfiable(expression string, start, end model.Time) bool {
	for _, coercesValues := range []bool{false, true} {
		program := GetProgram(Source{Expression: expression, CoercesValues: coercesValues})
		var emptyContext model.Context
		if stepCount, err := program.getStepCount(emptyContext); err != nil || stepCount > MaxCost {
			return false
		}
		now := &intervalValue{Interval: model.Interval{Earliest: start, Latest: start}, notBefore: model.MinTime, expiresAt: model.MaxTime}
		if value, _, _ := program.compiled.Eval(map[string]any{nowVariable: now}); value != types.False || now.expiresAt < end {
			return false
		}
	}
	return true
}
