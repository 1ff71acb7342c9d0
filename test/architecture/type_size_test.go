package architecture

import (
	"go/ast"
	"go/types"
	"slices"
	"strings"
	"testing"
)

// maxMethodCount leaves a tenth of slack above the intended limit of 50.
const maxMethodCount = 55

// apiTypeNames lists the types that have one method for each method of the API, and so grow with it.
var apiTypeNames = []string{"client.Client"}

func TestHandWrittenTypesHaveFewMethods(t *testing.T) {
	methodCountsByType := map[string]int{}
	for directory, files := range parsePackages(t) {
		for _, file := range slices.DeleteFunc(files, ast.IsGenerated) {
			for _, declaration := range file.Decls {
				if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Recv != nil {
					typeName, _, _ := strings.Cut(strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*"), "[")
					methodCountsByType[directory+"."+typeName]++
				}
			}
		}
	}
	for _, typeName := range apiTypeNames {
		if methodCountsByType[typeName] <= maxMethodCount {
			t.Errorf("%s declares only %d methods; remove it from apiTypeNames", typeName, methodCountsByType[typeName])
		}
	}
	for typeName, methodCount := range methodCountsByType {
		if methodCount > maxMethodCount && !slices.Contains(apiTypeNames, typeName) {
			t.Errorf("%s declares %d methods, expected at most %d; split it by job", typeName, methodCount, maxMethodCount)
		}
	}
}
