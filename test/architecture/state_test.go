package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

const stateDirectory = "internal/state"

// importersByStatePackage lists, for the packages with which the state can be changed, the only packages under
// stateDirectory that may import them. "writes" stands for its subdirectories, and "" for stateDirectory itself.
var importersByStatePackage = map[string][]string{
	"kv":        {"", "tables", "auditlog", "metering", "statetest"},
	"execution": {"", "idempotency", "writes"},
	"writes":    {"", "writes"},
}

// findStatePackage returns the first element of directory below stateDirectory.
func findStatePackage(directory string) (name string, isInState bool) {
	relativePath, isInState := strings.CutPrefix(directory+"/", stateDirectory+"/")
	name, _, _ = strings.Cut(relativePath, "/")
	return name, isInState
}

func TestOnlyListedStatePackagesCanWrite(t *testing.T) {
	for directory, files := range parsePackages(t) {
		importer, isInState := findStatePackage(directory)
		if !isInState {
			continue
		}
		for _, imported := range listModuleImports(files) {
			name, _ := findStatePackage(imported)
			importers, isRestricted := importersByStatePackage[name]
			if isRestricted && !slices.Contains(importers, importer) {
				t.Errorf("%s imports %s, which only %q may import", directory, imported, importers)
			}
		}
	}
}

// Through such a field, a query could write, and an operation could change the check index without the store.
func TestTablesExportNoFieldThatWrites(t *testing.T) {
	writerTypes := []string{"kv.Store", "kv.Batch", "*feed.Index", "*index.Index", "*Database"}
	for _, file := range parsePackages(t)[stateDirectory+"/tables"] {
		for node := range ast.Preorder(file) {
			structType, isStruct := node.(*ast.StructType)
			if !isStruct {
				continue
			}
			for _, field := range structType.Fields.List {
				isExported := len(field.Names) == 0 || slices.ContainsFunc(field.Names, (*ast.Ident).IsExported)
				if fieldType := types.ExprString(field.Type); isExported && slices.Contains(writerTypes, fieldType) {
					t.Errorf("package tables exports the field %v of type %s", field.Names, fieldType)
				}
			}
		}
	}
}

// The files that decide a check access the arena only through the typed functions of these files.
func TestOnlyTheLayoutOfTheIndexIsUnsafe(t *testing.T) {
	permittedNames := []string{"layout.go", "sorted_list.go", "table.go"}
	names, err := filepath.Glob(path.Join(repositoryRoot, stateDirectory, "index/*.go"))
	testutil.RequireNoError(t, err)
	var unsafeNames []string
	for _, name := range names {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ImportsOnly)
		testutil.RequireNoError(t, err)
		isUnsafe := slices.ContainsFunc(file.Imports, func(spec *ast.ImportSpec) bool { return getImportPath(spec) == "unsafe" })
		if isUnsafe && !strings.HasSuffix(name, "_test.go") {
			unsafeNames = append(unsafeNames, path.Base(name))
		}
	}
	if !slices.Equal(unsafeNames, permittedNames) {
		t.Errorf("package index imports unsafe in %q, expected only in %q", unsafeNames, permittedNames)
	}
}
