package condition

import (
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/overloads"
)

// flattenTypes bounds the work of the type checker, which grows with the fourth power of a type's depth, and exponentially
// if types repeat within types. It wraps in dyn(), which changes no value, each node through which a type could grow:
//   - a computed element of a list or map, and the argument of type();
//   - an empty literal, whose element types would follow from its use. "[].all(m, m[x] == x)" doubles the type of x.
func flattenTypes(parsed *ast.AST) {
	var selected []ast.Expr
	accumulatorIDs := map[int64]bool{}
	ast.PreOrderVisit(parsed.Expr(), ast.NewExprVisitor(func(node ast.Expr) {
		switch kind := node.Kind(); {
		case kind == ast.ComprehensionKind:
			accumulatorIDs[node.AsComprehension().AccuInit().ID()] = true
		case accumulatorIDs[node.ID()]:
		case kind == ast.ListKind && node.AsList().Size() == 0, kind == ast.MapKind && node.AsMap().Size() == 0:
			selected = append(selected, node)
		case kind == ast.ListKind:
			selected = append(selected, node.AsList().Elements()...)
		case kind == ast.MapKind:
			for _, entry := range node.AsMap().Entries() {
				selected = append(selected, entry.AsMapEntry().Value())
			}
		case kind == ast.CallKind && node.AsCall().FunctionName() == overloads.TypeConvertType:
			selected = append(selected, node.AsCall().Args()...)
		}
	}))
	nextID := ast.MaxID(parsed)
	for _, node := range selected {
		if node.Kind() != ast.LiteralKind {
			wrapInCall(parsed, node, overloads.TypeConvertDyn, nextID)
			nextID++
		}
	}
}

// wrapInCall replaces node by a call of function, whose argument is the former node with the unused argumentID.
func wrapInCall(parsed *ast.AST, node ast.Expr, function string, argumentID int64) {
	factory := ast.NewExprFactory()
	argument := factory.NewUnspecifiedExpr(argumentID)
	argument.SetKindCase(node)
	// The checker reports an error at the position of a node's ID.
	if position, isKnown := parsed.SourceInfo().GetOffsetRange(node.ID()); isKnown {
		parsed.SourceInfo().SetOffsetRange(argumentID, position)
	}
	node.SetKindCase(factory.NewCall(node.ID(), function, argument))
}
