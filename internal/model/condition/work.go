package condition

import (
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
)

// CEL's cost estimate counts the iterations of macros, but not the bytes of strings, the depth of a comparison or the
// size of a compiled regular expression. The bound in this file counts those, in steps of some tens of nanoseconds.
const (
	// minElementBytes is the size of the smallest element of a list in a context.
	minElementBytes = 4
	// scalarBytes is the size of a number, a time or an address, also after its conversion to a string.
	scalarBytes = 48
	// scannedBytesPerStep applies to a function that reads a string once.
	scannedBytesPerStep = 16
	// comparedBytesPerStep applies to an equality, whose operands can be lists of small elements.
	comparedBytesPerStep = 2
	// timeZoneStepCount is the work of loading a time zone, which CEL repeats in each call.
	timeZoneStepCount = 1000
)

var timeZoneFunctions = []string{
	overloads.TimeGetFullYear, overloads.TimeGetMonth, overloads.TimeGetDayOfYear, overloads.TimeGetDate, overloads.TimeGetDayOfMonth,
	overloads.TimeGetDayOfWeek, overloads.TimeGetHours, overloads.TimeGetMinutes, overloads.TimeGetSeconds, overloads.TimeGetMilliseconds,
}

// contextSize describes the contexts for which a bound holds.
type contextSize struct {
	byteCount int
	// length is the highest number of elements in an object or a list.
	length int
}

// valueBound bounds the values of one node of an expression. Its fields are floats, because they can grow exponentially.
type valueBound struct {
	// totalBytes is the sum of the sizes of the values, with their elements, over all evaluations of the node.
	// The elements of a list therefore count once for a whole macro, and not once for each iteration.
	totalBytes float64
	// length bounds the number of a value's elements, and innerLength that of any list or map within it.
	length, innerLength float64
}

// joinBounds bounds a value that is either a or b.
func joinBounds(a, b valueBound) valueBound {
	return valueBound{a.totalBytes + b.totalBytes, max(a.length, b.length), max(a.innerLength, b.innerLength)}
}

func (v valueBound) getElementBound() valueBound {
	return valueBound{v.totalBytes, v.innerLength, v.innerLength}
}

// variableBound is the bound of a variable that gets a value assignmentCount times.
type variableBound struct {
	name            string
	value           valueBound
	assignmentCount float64
}

type workEstimator struct {
	// variables has the innermost scope last.
	variables  []variableBound
	regexSizes map[string]regexSize
	stepCount  float64
}

// estimateWork bounds the steps of one evaluation of root on any context within size, apart from decoding that context.
func estimateWork(root ast.Expr, regexSizes map[string]regexSize, size contextSize) float64 {
	length := float64(size.length)
	contextBound := variableBound{contextVariable, valueBound{float64(size.byteCount), length, length}, 1}
	e := workEstimator{variables: []variableBound{contextBound}, regexSizes: regexSizes}
	e.addNode(root, 1)
	return e.stepCount
}

// addNode adds the work of evaluationCount evaluations of node.
func (e *workEstimator) addNode(node ast.Expr, evaluationCount float64) valueBound {
	e.stepCount += evaluationCount
	switch node.Kind() {
	case ast.IdentKind:
		for _, variable := range slices.Backward(e.variables) {
			if variable.name == node.AsIdent() {
				variable.value.totalBytes *= evaluationCount / variable.assignmentCount
				return variable.value
			}
		}
	case ast.LiteralKind:
		switch literal := node.AsLiteral().(type) {
		case types.String:
			return valueBound{totalBytes: evaluationCount * float64(len(literal))}
		case types.Bytes:
			return valueBound{totalBytes: evaluationCount * float64(len(literal))}
		}
		return valueBound{totalBytes: evaluationCount * minElementBytes}
	case ast.SelectKind:
		return e.addNode(node.AsSelect().Operand(), evaluationCount).getElementBound()
	case ast.ListKind:
		return e.addContainer(node.AsList().Elements(), evaluationCount)
	case ast.MapKind:
		var elements []ast.Expr
		for _, entry := range node.AsMap().Entries() {
			elements = append(elements, entry.AsMapEntry().Key(), entry.AsMapEntry().Value())
		}
		return e.addContainer(elements, evaluationCount)
	case ast.StructKind:
		return e.addMessage(node.AsStruct(), evaluationCount)
	case ast.ComprehensionKind:
		return e.addMacro(node.AsComprehension(), evaluationCount)
	case ast.CallKind:
		return e.addCall(node.AsCall(), evaluationCount)
	case ast.UnspecifiedExprKind:
	}
	return valueBound{totalBytes: evaluationCount * scalarBytes}
}

func (e *workEstimator) addContainer(elements []ast.Expr, evaluationCount float64) valueBound {
	container := valueBound{length: float64(len(elements))}
	for _, element := range elements {
		value := e.addNode(element, evaluationCount)
		container.totalBytes += value.totalBytes + evaluationCount*minElementBytes
		container.innerLength = max(container.innerLength, value.length, value.innerLength)
	}
	return container
}

// addMessage covers literals such as google.protobuf.Value{list_value: x}, which copy their fields and can stand for one of them.
func (e *workEstimator) addMessage(message ast.StructExpr, evaluationCount float64) valueBound {
	var fields []ast.Expr
	for _, field := range message.Fields() {
		fields = append(fields, field.AsStructField().Value())
	}
	value := e.addContainer(fields, evaluationCount)
	// A conversion to JSON enlarges bytes and times.
	value.totalBytes = 2*value.totalBytes + evaluationCount*scalarBytes
	e.stepCount += value.totalBytes
	return joinBounds(value, valueBound{length: value.innerLength})
}

// addMacro relies on the accumulator, which an expression cannot name, being a scalar or a list that grows in place.
func (e *workEstimator) addMacro(macro ast.ComprehensionExpr, evaluationCount float64) valueBound {
	elements := e.addNode(macro.IterRange(), evaluationCount)
	iterationCount := evaluationCount * max(elements.length, 1)
	outerVariables := e.variables
	e.variables = append(e.variables,
		variableBound{macro.AccuVar(), valueBound{}, 1}, variableBound{macro.IterVar(), elements.getElementBound(), iterationCount})
	e.addNode(macro.LoopCondition(), iterationCount)
	appended := e.addNode(macro.LoopStep(), iterationCount)
	e.variables = outerVariables
	if macro.AccuInit().Kind() != ast.ListKind {
		return valueBound{totalBytes: evaluationCount * minElementBytes}
	}
	return valueBound{appended.totalBytes, elements.length, appended.innerLength}
}

func (e *workEstimator) addCall(call ast.CallExpr, evaluationCount float64) valueBound {
	nodes := call.Args()
	if call.IsMemberFunction() {
		nodes = append([]ast.Expr{call.Target()}, nodes...)
	}
	arguments, argumentBytes := make([]valueBound, len(nodes)), 0.0
	for index, node := range nodes {
		arguments[index] = e.addNode(node, evaluationCount)
		argumentBytes += arguments[index].totalBytes
	}
	scanStepCount := argumentBytes / scannedBytesPerStep
	switch name := call.FunctionName(); name {
	case operators.LogicalAnd, operators.LogicalOr, operators.LogicalNot, operators.NotStrictlyFalse:
	case operators.Conditional:
		return joinBounds(arguments[1], arguments[2])
	case overloads.TypeConvertDyn:
		return arguments[0]
	case operators.Index:
		e.stepCount += arguments[1].totalBytes / scannedBytesPerStep
		return arguments[0].getElementBound()
	case operators.Equals, operators.NotEquals:
		e.stepCount += min(arguments[0].totalBytes, arguments[1].totalBytes) / comparedBytesPerStep
	case operators.In:
		element, container := arguments[0], arguments[1]
		comparedBytes := max(container.length, 1) * (element.totalBytes + evaluationCount*minElementBytes)
		e.stepCount += min(container.totalBytes, comparedBytes)/comparedBytesPerStep + element.totalBytes/scannedBytesPerStep
	case operators.Add:
		e.stepCount += scanStepCount
		sum := joinBounds(arguments[0], arguments[1])
		sum.length = arguments[0].length + arguments[1].length
		return sum
	case overloads.TypeConvertString, overloads.TypeConvertBytes:
		e.stepCount += scanStepCount
		return valueBound{totalBytes: argumentBytes + evaluationCount*scalarBytes}
	case overloads.Matches:
		pattern, _ := nodes[1].AsLiteral().(types.String)
		e.stepCount += e.regexSizes[string(pattern)].estimateWork(arguments[0].totalBytes, evaluationCount)
	default:
		if e.stepCount += scanStepCount; len(nodes) == 2 && slices.Contains(timeZoneFunctions, name) {
			e.stepCount += evaluationCount * timeZoneStepCount
		}
	}
	return valueBound{totalBytes: evaluationCount * minElementBytes}
}
