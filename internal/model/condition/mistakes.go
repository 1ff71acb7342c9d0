package condition

import (
	"errors"
	"fmt"
	"slices"
	_ "time/tzdata" // The container image has no time zone files.

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// findMistake refuses a call that compiles, but that would fail in every check or depend on the machine.
func findMistake(checked *ast.AST) error {
	for _, node := range ast.MatchDescendants(ast.NavigateAST(checked), ast.KindMatcher(ast.CallKind)) {
		name, arguments := node.AsCall().FunctionName(), node.AsCall().Args()
		if len(arguments) == 0 {
			continue
		}
		literal := arguments[len(arguments)-1].AsLiteral()
		switch {
		case name == operators.Divide && isIntegerDivisionOfContext(checked, arguments):
			return errors.New("it divides a number of the context and an integer; write int(context.a) / 2 to truncate, or double(context.a) / 2.0")
		case literal == nil:
		case name == isAfterFunction || name == isBeforeFunction || name == isWithinFunction:
			if _, isTime := convertToTime(coerceTime(literal)); !isTime {
				return fmt.Errorf("the time of %s is %q, expected Unix seconds or a text such as 2027-07-01T00:00:00Z", name, fmt.Sprint(literal))
			}
		case slices.Contains(timeZoneFunctions, name):
			if zone, _ := literal.(types.String); zone == "Local" || types.IsError(types.Timestamp{}.Receive(name, "", []ref.Val{zone})) {
				return fmt.Errorf(`the time zone of %s is %q, expected one such as "Europe/Berlin" or "+01:00"`, name, zone)
			}
		}
	}
	return nil
}

// isIntegerDivisionOfContext reports whether the author of a division may expect either a truncated or an exact quotient.
func isIntegerDivisionOfContext(checked *ast.AST, operands []ast.Expr) bool {
	hasIntegerType := func(operand ast.Expr) bool { return isInteger(checked.GetType(operand.ID())) }
	var isFromContext func(ast.Expr) bool
	isFromContext = func(operand ast.Expr) bool {
		name := operand.AsCall().FunctionName()
		isArithmetic := arithmeticOperators[name] != nil || name == operators.Negate || name == operators.Conditional
		return checked.GetType(operand.ID()) == types.DynType ||
			isArithmetic && hasIntegerType(operand) && slices.ContainsFunc(operand.AsCall().Args(), isFromContext)
	}
	return slices.ContainsFunc(operands, isFromContext) && slices.ContainsFunc(operands, hasIntegerType)
}
