package condition

import (
	"slices"

	"cel.dev/cel-go/common"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/parser"
)

// ConjoinCompactly returns an expression that is true exactly if both first and second are, and that has their
// common operands and list elements only once. It returns "" if either has a syntax error.
func ConjoinCompactly(first, second string) string {
	// Without macros, a call such as exists stays in the form that Unparse can print.
	syntax, err := parser.NewParser(parser.Macros())
	if err != nil {
		return ""
	}
	var roots []ast.Expr
	for _, expression := range []string{first, second} {
		parsed, issues := syntax.Parse(common.NewTextSource(expression))
		if len(issues.GetErrors()) > 0 {
			return ""
		}
		roots = append(roots, parsed.Expr())
	}
	return formatExpression(conjoinExpressions(roots[0], roots[1]))
}

var expressionFactory = ast.NewExprFactory()

// formatExpression returns "" only for the comprehensions of expanded macros.
func formatExpression(expression ast.Expr) string {
	text, _ := parser.Unparse(expression, ast.NewSourceInfo(nil), parser.WrapOnOperators())
	return text
}

func conjoinExpressions(first, second ast.Expr) ast.Expr {
	conjuncts := listOperands(first, operators.LogicalAnd)
	for _, added := range listOperands(second, operators.LogicalAnd) {
		conjuncts = addConjunct(conjuncts, added)
	}
	return joinOperands(conjuncts, operators.LogicalAnd)
}

// addConjunct merges added with one of conjuncts, or else appends it.
func addConjunct(conjuncts []ast.Expr, added ast.Expr) []ast.Expr {
	if containsExpression(conjuncts, added) {
		return conjuncts
	}
	for index, present := range conjuncts {
		for _, merge := range []func(first, second ast.Expr) ast.Expr{mergeDisjunctions, mergeListTests} {
			if merged := merge(present, added); merged != nil {
				conjuncts[index] = merged
				return conjuncts
			}
		}
	}
	return append(conjuncts, added)
}

// mergeDisjunctions turns (a || b) && (a || c) into a || (b && c). It returns nil if they have no common operand.
func mergeDisjunctions(first, second ast.Expr) ast.Expr {
	firstOperands, secondOperands := listOperands(first, operators.LogicalOr), listOperands(second, operators.LogicalOr)
	shared, firstRest := partitionExpressions(firstOperands, secondOperands)
	_, secondRest := partitionExpressions(secondOperands, firstOperands)
	if len(shared) == 0 {
		return nil
	}
	if len(firstRest) > 0 && len(secondRest) > 0 {
		shared = append(shared, conjoinExpressions(joinOperands(firstRest, operators.LogicalOr), joinOperands(secondRest, operators.LogicalOr)))
	}
	return joinOperands(shared, operators.LogicalOr)
}

// mergeListTests merges two tests "value in [...]" or "[...].exists(...)" that differ only in their lists. It returns nil for others.
func mergeListTests(first, second ast.Expr) ast.Expr {
	firstElements, replaceFirst := splitListTest(first)
	secondElements, replaceSecond := splitListTest(second)
	if replaceFirst == nil || replaceSecond == nil || formatExpression(replaceFirst(nil)) != formatExpression(replaceSecond(nil)) {
		return nil
	}
	shared, firstRest := partitionExpressions(firstElements, secondElements)
	_, secondRest := partitionExpressions(secondElements, firstElements)
	switch {
	case len(shared) == 0:
		return nil
	case len(firstRest) == 0 || len(secondRest) == 0:
		return replaceFirst(shared)
	default:
		// Elements with different text, such as two networks, can match the same value.
		both := joinOperands([]ast.Expr{replaceFirst(firstRest), replaceFirst(secondRest)}, operators.LogicalAnd)
		return joinOperands([]ast.Expr{replaceFirst(shared), both}, operators.LogicalOr)
	}
}

// splitListTest returns the elements of the literal list in test, and a function that returns test with other elements, or nil.
func splitListTest(test ast.Expr) (elements []ast.Expr, replaceElements func([]ast.Expr) ast.Expr) {
	call := test.AsCall()
	switch {
	case call.FunctionName() == operators.In && call.Args()[1].Kind() == ast.ListKind:
		return call.Args()[1].AsList().Elements(), func(others []ast.Expr) ast.Expr {
			return expressionFactory.NewCall(0, operators.In, call.Args()[0], expressionFactory.NewList(0, others, nil))
		}
	case call.FunctionName() == operators.Exists && call.IsMemberFunction() && call.Target().Kind() == ast.ListKind:
		return call.Target().AsList().Elements(), func(others []ast.Expr) ast.Expr {
			return expressionFactory.NewMemberCall(0, operators.Exists, expressionFactory.NewList(0, others, nil), call.Args()...)
		}
	default:
		return nil, nil
	}
}

func listOperands(expression ast.Expr, operator string) (operands []ast.Expr) {
	if expression.AsCall().FunctionName() != operator {
		return []ast.Expr{expression}
	}
	for _, argument := range expression.AsCall().Args() {
		operands = append(operands, listOperands(argument, operator)...)
	}
	return operands
}

func joinOperands(operands []ast.Expr, operator string) ast.Expr {
	joined := operands[0]
	for _, operand := range operands[1:] {
		joined = expressionFactory.NewCall(0, operator, joined, operand)
	}
	return joined
}

func containsExpression(expressions []ast.Expr, expression ast.Expr) bool {
	text := formatExpression(expression)
	return slices.ContainsFunc(expressions, func(other ast.Expr) bool { return formatExpression(other) == text })
}

// partitionExpressions divides expressions into those that others has too, and the rest.
func partitionExpressions(expressions, others []ast.Expr) (shared, rest []ast.Expr) {
	for _, expression := range expressions {
		if containsExpression(others, expression) {
			shared = append(shared, expression)
		} else {
			rest = append(rest, expression)
		}
	}
	return shared, rest
}
