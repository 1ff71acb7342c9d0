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
	"cel.dev/cel-go/ext"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	// MaxCost bounds CEL's estimate of an expression's work on the largest context. A unit takes some tens of nanoseconds.
	MaxCost = 50_000
	// maxRegexInstructionCount bounds the work of a regular expression for each byte of its input.
	maxRegexInstructionCount = 500
	// maxCachedProgramCount exceeds the number of conditions that a cluster can have.
	maxCachedProgramCount = 4096

	contextVariable, nowVariable = "context", "now"
)

var getEnvironment = sync.OnceValues(func() (*cel.Env, error) {
	return cel.NewEnv(append(declareTimeTests(),
		cel.Variable(contextVariable, cel.MapType(cel.StringType, cel.DynType)), cel.Variable(nowVariable, intervalType),
		cel.CrossTypeNumericComparisons(true), ext.Network(),
		cel.ASTValidators(cel.ValidateDurationLiterals(), cel.ValidateTimestampLiterals(), cel.ValidateRegexLiterals(),
			cel.ValidateRegexProgramSizeLimit(maxRegexInstructionCount)),
	)...)
})

// Program is a compiled expression. It is safe for concurrent use.
type Program struct {
	compiled cel.Program
	// err is set in place of compiled.
	err error
	// costs[n] is the estimated cost if no object or list of the context has more than 2^n elements.
	costs []int
}

// Validate refuses an expression that does not compile, is not a test, or may cost more than MaxCost.
func Validate(field, expression string) *apierror.Error {
	program := compileProgram(expression)
	if program.err != nil {
		return apierror.NewInvalid(field, "%v", program.err)
	}
	if worstCost := slices.Max(program.costs); worstCost > MaxCost {
		return apierror.NewForField(apierror.LimitExceeded, field,
			"its estimated cost is %d for lists of %d elements, and the limit is %d; do not nest macros such as all and exists",
			worstCost, model.MaxContextElements, MaxCost)
	}
	return nil
}

func compileProgram(expression string) *Program {
	environment, err := getEnvironment()
	if err != nil {
		return &Program{err: err}
	}
	checked, err := checkExpression(environment, expression)
	if err != nil {
		return &Program{err: err}
	}
	program := &Program{}
	for size := sizeEstimator(1); size <= model.MaxContextElements; size *= 2 {
		estimate, err := environment.EstimateCost(checked, size)
		if err != nil {
			return &Program{err: err}
		}
		program.costs = append(program.costs, int(min(estimate.Max, math.MaxInt32)))
	}
	program.compiled, program.err = environment.Program(checked, cel.EvalOptions(cel.OptOptimize))
	return program
}

func checkExpression(environment *cel.Env, expression string) (*cel.Ast, error) {
	checked, issues := environment.Parse(expression)
	if issues.Err() == nil {
		if err := requireLiterals(ast.NavigateAST(checked.NativeRep())); err != nil {
			return nil, err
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

// sizeEstimator gives every value from the context one highest size.
type sizeEstimator uint64

func (s sizeEstimator) EstimateSize(cost.AstNode) *cost.SizeEstimate {
	return &cost.SizeEstimate{Max: uint64(s)}
}

func (sizeEstimator) EstimateCallCost(string, string, *cost.AstNode, []cost.AstNode) *cost.CallEstimate {
	return nil
}

// programsByExpression is copied on write. Of two concurrent additions one is lost, which costs only another compilation.
var programsByExpression atomic.Pointer[map[string]*Program]

// GetProgram compiles expression once for the process, and does not retain the argument.
// An expression that does not compile gives a Program whose every evaluation fails.
func GetProgram(expression string) *Program {
	cached := programsByExpression.Load()
	if cached != nil {
		if program := (*cached)[expression]; program != nil {
			return program
		}
	}
	expression = strings.Clone(expression)
	program := compileProgram(expression)
	next := map[string]*Program{expression: program}
	if cached != nil && len(*cached) < maxCachedProgramCount {
		maps.Copy(next, *cached)
	}
	programsByExpression.Store(&next)
	return program
}

// EstimateCost bounds the work of Evaluate on checkContext.
func (p *Program) EstimateCost(checkContext model.Context) int {
	const minElementBytes = 4
	if p.err != nil {
		return 0
	}
	return p.costs[min(bits.Len(uint(len(checkContext.GetEncoding())/minElementBytes)), len(p.costs)-1)]
}
