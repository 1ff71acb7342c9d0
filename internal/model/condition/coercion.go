package condition

import (
	"math"
	"net/netip"
	"strconv"
	"strings"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"

	"polaris.example/grantd/internal/model"
)

// A context is JSON, so each of its numbers is a double, and its times and addresses are text that another program has formatted.
// CEL would refuse or misprint many of them. The functions in this file convert such values where their meaning is certain.
// Their names start with "@", so no expression can call them.
const (
	coerceAddressFunction = "@coerce_address"
	coerceTimeFunction    = "@coerce_time"
	coerceNumberFunction  = "@coerce_number"
	mixedOperatorPrefix   = "@mixed"
)

// coercionsByFunction has the conversion of each function's last argument.
var coercionsByFunction = map[string]string{
	"containsIP": coerceAddressFunction, "ip": coerceAddressFunction, "isIP": coerceAddressFunction,
	isAfterFunction: coerceTimeFunction, isBeforeFunction: coerceTimeFunction, isWithinFunction: coerceTimeFunction,
	overloads.TypeConvertTimestamp: coerceTimeFunction, overloads.TypeConvertString: coerceNumberFunction,
}

var arithmeticOperators = map[string]func(left, right ref.Val) ref.Val{
	operators.Add:      newOperator(traits.Adder.Add),
	operators.Subtract: newOperator(traits.Subtractor.Subtract),
	operators.Multiply: newOperator(traits.Multiplier.Multiply),
	operators.Divide:   newOperator(traits.Divider.Divide),
	operators.Modulo:   newOperator(computeRemainder),
}

func declareCoercions() (options []cel.EnvOption) {
	declareUnary := func(name string, convert func(ref.Val) ref.Val) cel.EnvOption {
		return cel.Function(name, cel.Overload(name, []*cel.Type{cel.DynType}, cel.DynType, cel.UnaryBinding(convert)))
	}
	for operator, compute := range arithmeticOperators {
		name := mixedOperatorPrefix + operator
		options = append(options,
			cel.Function(name, cel.Overload(name, []*cel.Type{cel.DynType, cel.DynType}, cel.DynType, cel.BinaryBinding(compute))))
	}
	return append(options, declareUnary(coerceAddressFunction, unmapAddress), declareUnary(coerceTimeFunction, coerceTime),
		declareUnary(coerceNumberFunction, formatNumber))
}

// insertCoercions makes parsed call the functions of declareCoercions.
func insertCoercions(parsed *ast.AST) {
	factory, nextID := ast.NewExprFactory(), ast.MaxID(parsed)
	ast.PostOrderVisit(parsed.Expr(), ast.NewExprVisitor(func(node ast.Expr) {
		if node.Kind() != ast.CallKind || len(node.AsCall().Args()) == 0 {
			return
		}
		name, arguments := node.AsCall().FunctionName(), node.AsCall().Args()
		last := arguments[len(arguments)-1]
		// The step of a macro adds a list to its accumulator, which CEL does in place.
		if arithmeticOperators[name] != nil && last.Kind() != ast.ListKind {
			node.SetKindCase(factory.NewCall(node.ID(), mixedOperatorPrefix+name, arguments...))
		} else if coercion := coercionsByFunction[name]; coercion != "" {
			wrapInCall(parsed, last, coercion, nextID)
			nextID++
		}
	}))
}

// newOperator returns compute for operands of which one may be a double and the other an integer.
// The result is then a double, so that no value of the context makes a later division truncate.
func newOperator[Trait any](compute func(Trait, ref.Val) ref.Val) func(left, right ref.Val) ref.Val {
	return func(left, right ref.Val) ref.Val {
		if isInteger(left.Type()) && right.Type() == types.DoubleType {
			left = left.ConvertToType(types.DoubleType)
		} else if isInteger(right.Type()) && left.Type() == types.DoubleType {
			right = right.ConvertToType(types.DoubleType)
		}
		if receiver, hasOperator := left.(Trait); hasOperator {
			return compute(receiver, right)
		}
		return types.MaybeNoSuchOverloadErr(left)
	}
}

// computeRemainder also accepts two doubles that are whole numbers.
func computeRemainder(left, right ref.Val) ref.Val {
	dividend, hasOperator := convertWholeNumber(left).(traits.Modder)
	if !hasOperator {
		return types.MaybeNoSuchOverloadErr(left)
	}
	remainder := dividend.Modulo(convertWholeNumber(right))
	if types.IsError(remainder) {
		return remainder
	}
	return remainder.ConvertToType(left.Type())
}

func isInteger(valueType ref.Type) bool {
	return valueType == types.IntType || valueType == types.UintType
}

// convertWholeNumber returns a double as an int if it is exactly one, and any other value unchanged.
func convertWholeNumber(value ref.Val) ref.Val {
	number, isDouble := value.(types.Double)
	if isDouble && math.Trunc(float64(number)) == float64(number) && math.Abs(float64(number)) <= model.MaxContextNumber {
		return types.Int(number)
	}
	return value
}

// formatNumber prints a double as JSON encoders do. CEL would print 1234567 as 1.234567e+06.
func formatNumber(value ref.Val) ref.Val {
	const minPlainMagnitude, maxPlainMagnitude = 1e-6, 1e21
	number, isDouble := value.(types.Double)
	if magnitude := math.Abs(float64(number)); isDouble && minPlainMagnitude <= magnitude && magnitude < maxPlainMagnitude {
		return types.String(strconv.FormatFloat(float64(number), 'f', -1, 64))
	}
	return value
}

// coerceTime accepts whole Unix seconds, and the lowercase "t" and "z" that RFC 3339 permits.
func coerceTime(value ref.Val) ref.Val {
	if text, isString := value.(types.String); isString {
		return types.String(strings.ToUpper(string(text)))
	}
	return convertWholeNumber(value)
}

// unmapAddress converts the form in which a dual-stack socket reports an IPv4 client, such as ::ffff:10.0.0.1.
func unmapAddress(value ref.Val) ref.Val {
	if text, isString := value.(types.String); isString && strings.Contains(string(text), ":") {
		if address, err := netip.ParseAddr(string(text)); err == nil && address.Is4In6() && address.Zone() == "" {
			return types.String(address.Unmap().String())
		}
	}
	return value
}
