// Package condition compiles and evaluates the CEL expressions of conditions.
//
// An expression has two variables. "context" is the object that the check's caller asserts. "now" is the decision
// interval, which has only the tests in time.go. Apply never calls this package, so the log does not depend on cel-go's version.
package condition

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/cost"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/ext"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	// MaxCost bounds CEL's estimate of an expression's work on the largest context. A unit takes some tens of nanoseconds.
	MaxCost = 50_000
	// MaxStepCount bounds the work of a new expression on the largest context, including what CEL's estimate omits.
	MaxStepCount = 10_000_000
	// maxEvaluationStepCount, which is about a second, bounds the expressions that version 0.5.0 accepted without MaxStepCount.
	maxEvaluationStepCount = 50_000_000
	// maxRegexInstructionCount bounds the work of a regular expression for each byte of its input.
	maxRegexInstructionCount = 500
	// maxCachedProgramCount exceeds the number of conditions that a cluster can have.
	maxCachedProgramCount = 4096

	contextVariable, nowVariable = "context", "now"
)

var getEnvironment = sync.OnceValues(func() (*cel.Env, error) {
	return cel.NewEnv(append(slices.Concat(declareTimeTests(), declareCoercions()),
		cel.Variable(contextVariable, cel.MapType(cel.StringType, cel.DynType)), cel.Variable(nowVariable, intervalType),
		cel.CrossTypeNumericComparisons(true), ext.Network(),
		cel.ASTValidators(cel.ValidateDurationLiterals(), cel.ValidateTimestampLiterals(), cel.ValidateRegexLiterals(),
			cel.ValidateRegexProgramSizeLimit(maxRegexInstructionCount)),
	)...)
})

// Source is what a Program is compiled from.
type Source struct {
	Expression string
	// CoercesValues is that of model.Condition.
	CoercesValues bool
}

// Program is a compiled expression. It is safe for concurrent use.
type Program struct {
	compiled cel.Program
	// err is set in place of compiled.
	err        error
	checked    *cel.Ast
	regexSizes map[string]regexSize
	// stepCounts[n] bounds the work on a context of at most 2^n bytes.
	stepCounts []int
}

// Validate refuses an expression that does not compile, is not a test, or may exceed MaxCost or MaxStepCount.
func Validate(field, expression string) *apierror.Error {
	environment, err := getEnvironment()
	if err != nil {
		return apierror.From(err)
	}
	if parsed, issues := environment.Parse(expression); issues.Err() == nil {
		if failure := model.ValidateCaseFolding(field, listRegexPatterns(parsed)...); failure != nil {
			return failure
		}
	}
	program := compileProgram(Source{Expression: expression, CoercesValues: true})
	if err = program.err; err == nil {
		err = findMistake(program.checked.NativeRep())
	}
	if err != nil {
		return apierror.NewInvalid(field, "%v", err)
	}
	estimate, err := environment.EstimateCost(program.checked, sizeEstimator(model.MaxContextElements))
	if err != nil {
		return apierror.NewInvalid(field, "%v", err)
	}
	if estimate.Max > MaxCost {
		return apierror.NewForField(apierror.LimitExceeded, field,
			"its estimated cost is %d for lists of %d elements, and the limit is %d; do not nest macros such as all and exists",
			estimate.Max, model.MaxContextElements, MaxCost)
	}
	if stepCount := slices.Max(program.stepCounts); stepCount > MaxStepCount {
		return apierror.NewForField(apierror.LimitExceeded, field,
			"it can take %d steps on a context of %d bytes, and the limit is %d; "+
				"use fewer or shorter regular expressions, and test or compare less within macros such as all and map",
			stepCount, model.MaxContextBytes, MaxStepCount)
	}
	return nil
}

func compileProgram(source Source) *Program {
	environment, err := getEnvironment()
	if err != nil {
		return &Program{err: err}
	}
	program := &Program{}
	if program.checked, err = checkExpression(environment, source.Expression, flattenTypes); err != nil {
		return &Program{err: err}
	}
	program.regexSizes = map[string]regexSize{}
	for _, pattern := range listRegexPatterns(program.checked) {
		program.regexSizes[pattern] = measureRegex(pattern)
	}
	for byteCount := 1; byteCount <= model.MaxContextBytes; byteCount *= 2 {
		size := contextSize{byteCount: byteCount, length: min(byteCount/minElementBytes, model.MaxContextElements)}
		program.stepCounts = append(program.stepCounts, program.estimateSteps(size))
	}
	// The coercions hide types, so the errors and the estimate come from the expression without them.
	evaluated := program.checked
	if source.CoercesValues {
		if evaluated, err = checkExpression(environment, source.Expression, flattenTypes, insertCoercions); err != nil {
			return &Program{err: err}
		}
	}
	program.compiled, program.err = environment.Program(evaluated, cel.EvalOptions(cel.OptOptimize))
	return program
}

func (p *Program) estimateSteps(size contextSize) int {
	// The comparison is also false for the NaN that an overflow of the estimate can give.
	if stepCount := estimateWork(p.checked.NativeRep().Expr(), p.regexSizes, size); stepCount < math.MaxInt32 {
		return int(stepCount)
	}
	return math.MaxInt32
}

func checkExpression(environment *cel.Env, expression string, rewrites ...func(*ast.AST)) (*cel.Ast, error) {
	checked, issues := environment.Parse(expression)
	if issues.Err() == nil {
		if err := requireLiterals(ast.NavigateAST(checked.NativeRep())); err != nil {
			return nil, err
		}
		for _, rewrite := range rewrites {
			rewrite(checked.NativeRep())
		}
		checked, issues = environment.Check(checked)
	}
	if issues.Err() != nil {
		first, hint := issues.Errors()[0], ""
		if strings.Contains(first.Message, intervalType.TypeName()) {
			hint = "; test the time with now.isBefore(time), now.isAfter(time) or now.isWithin(duration, time)"
		} else if strings.Contains(first.Message, "undeclared reference") {
			hint = `; the variables are "context" and "now"`
		}
		return nil, fmt.Errorf("line %d, column %d: %s%s", first.Location.Line(), first.Location.Column()+1, first.Message, hint)
	}
	if output := checked.OutputType(); !output.IsExactType(cel.BoolType) && !output.IsExactType(cel.DynType) {
		return nil, fmt.Errorf("its type is %s, expected bool", output)
	}
	return checked, nil
}

// requireLiterals refuses the two constructs whose work the cost estimate misses. A computed regular expression
// is compiled in every check, and maps as keys of maps take the type checker exponential time.
func requireLiterals(root ast.NavigableExpr) error {
	for _, call := range ast.MatchDescendants(root, ast.FunctionMatcher(overloads.Matches)) {
		if arguments := call.AsCall().Args(); len(arguments) > 0 && arguments[len(arguments)-1].Kind() != ast.LiteralKind {
			return errors.New("the regular expression of matches must be a string literal")
		}
	}
	for _, literal := range ast.MatchDescendants(root, ast.KindMatcher(ast.MapKind)) {
		for _, entry := range literal.AsMap().Entries() {
			if entry.AsMapEntry().Key().Kind() != ast.LiteralKind {
				return errors.New("the keys of a map must be literals")
			}
		}
	}
	return nil
}

// listRegexPatterns returns the string literals that are arguments of matches.
func listRegexPatterns(expression *cel.Ast) (patterns []string) {
	for _, call := range ast.MatchDescendants(ast.NavigateAST(expression.NativeRep()), ast.FunctionMatcher(overloads.Matches)) {
		for _, argument := range call.AsCall().Args() {
			if pattern, isString := argument.AsLiteral().(types.String); isString {
				patterns = append(patterns, string(pattern))
			}
		}
	}
	return patterns
}

// sizeEstimator gives every value from the context one highest size.
type sizeEstimator uint64

func (s sizeEstimator) EstimateSize(cost.AstNode) *cost.SizeEstimate {
	return &cost.SizeEstimate{Max: uint64(s)}
}

func (sizeEstimator) EstimateCallCost(string, string, *cost.AstNode, []cost.AstNode) *cost.CallEstimate {
	return nil
}

// programsBySource is copied on write. Of two concurrent additions one is lost, which costs only another compilation.
var programsBySource atomic.Pointer[map[Source]*Program]

// GetProgram compiles source once for the process, and does not retain the argument.
// An expression that does not compile gives a Program whose every evaluation fails.
func GetProgram(source Source) *Program {
	cached := programsBySource.Load()
	if cached != nil {
		if program := (*cached)[source]; program != nil {
			return program
		}
	}
	source.Expression = strings.Clone(source.Expression)
	program := compileProgram(source)
	next := map[Source]*Program{source: program}
	if cached != nil && len(*cached) < maxCachedProgramCount {
		maps.Copy(next, *cached)
	}
	programsBySource.Store(&next)
	return program
}

// EstimateCost bounds the steps of Evaluate on checkContext.
func (p *Program) EstimateCost(checkContext model.Context) int {
	stepCount, _ := p.getStepCount(checkContext)
	return stepCount
}

// getStepCount returns an error if the expression does not compile, or must not be evaluated on checkContext.
func (p *Program) getStepCount(checkContext model.Context) (int, error) {
	if p.err != nil {
		return 0, p.err
	}
	byteCount := len(checkContext.GetEncoding())
	stepCount := p.stepCounts[bits.Len(uint(max(byteCount, 1)-1))]
	if stepCount > maxEvaluationStepCount {
		stepCount = p.estimateSteps(contextSize{byteCount: byteCount, length: checkContext.GetMaxLength()})
	}
	if stepCount > maxEvaluationStepCount {
		return MaxCost, fmt.Errorf("its expression can take %d steps on this context, and the limit is %d; put a simpler expression",
			stepCount, maxEvaluationStepCount)
	}
	return stepCount, nil
}
