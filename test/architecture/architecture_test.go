// Package architecture checks the source tree against the rules in docs/contributing/code.md.
package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

const (
	repositoryRoot = "../.."
	modulePrefix   = "polaris.example/grantd/"
)

// pureDirectories hold, with their subdirectories, the code that the simulator runs.
var pureDirectories = []string{"internal/protocol", "internal/state", "internal/model"}

// layers lists directories from the top down. A package is in the layer of its nearest
// listed directory, and imports only from that layer and those below it.
var layers = []string{
	"test", "internal/state/statetest",
	"cmd", "internal/cli", "internal/dev", "internal/ops", "internal/integration", "internal/doctor",
	"internal/agent", "internal/server", "internal/config", "internal/pki",
	"localcheck", "internal/agent/local", "client", "internal/replica",
	"internal/protocol", "internal/storage", "internal/state", "internal/wire/directstream", "internal/model",
	"internal/wire", "api", "internal/base",
}

// pureNamesByImport lists the packages, with those below them, that reach I/O, a clock or
// global randomness, and the only names in them that deterministic code may use.
var pureNamesByImport = map[string][]string{
	"os":                                nil,
	"syscall":                           nil,
	"log":                               {"Logger", "NewLogLogger", "LevelDebug"},
	"context":                           nil,
	"crypto/rand":                       nil,
	"google.golang.org/grpc":            {"Unauthenticated"},
	modulePrefix + "internal/base/wait": nil,

	"net":       {"SplitHostPort", "PathUnescape", "ParseAddr"},
	"math/rand": {"Rand"},
	"time": {
		"Time",
		"Unix",
		"RFC3339",
		"RFC3339Nano",
		"Duration",
		"Nanosecond",
		"Microsecond",
		"Millisecond",
		"Second",
		"Minute",
		"Hour",
	},
	// The check index allocates anonymous memory outside the Go heap, and returns its free pages.
	"golang.org/x/sys": {
		"Mmap", "Munmap", "Madvise", "Getpagesize",
		"PROT_READ", "PROT_WRITE", "MAP_PRIVATE", "MAP_ANON", "MADV_HUGEPAGE", "MADV_DONTNEED", "MADV_REMOVE",
	},

	"google.golang.org/protobuf/types/known/timestamppb": {"Timestamp", "New"},
}

// parsePackages returns the module's files other than tests, for all build tags, by directory.
func parsePackages(t *testing.T) map[string][]*ast.File {
	filesByPackage := map[string][]*ast.File{}
	for _, root := range []string{"api", "client", "cmd", "internal", "localcheck", "test"} {
		testutil.RequireNoError(t, filepath.WalkDir(path.Join(repositoryRoot, root), func(name string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") || strings.Contains(name, "/testdata/") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ParseComments)
			directory := strings.TrimPrefix(path.Dir(name), repositoryRoot+"/")
			filesByPackage[directory] = append(filesByPackage[directory], file)
			return err
		}))
	}
	return filesByPackage
}

func getImportPath(spec *ast.ImportSpec) string { return strings.Trim(spec.Path.Value, `"`) }

// listModuleImports returns the directories of the module's packages that files import.
func listModuleImports(files []*ast.File) []string {
	directories := map[string]bool{}
	for _, file := range files {
		for _, spec := range file.Imports {
			if directory, found := strings.CutPrefix(getImportPath(spec), modulePrefix); found {
				directories[directory] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(directories))
}

func getLayerIndex(t *testing.T, directory string) int {
	for parent := directory; parent != "."; parent = path.Dir(parent) {
		if index := slices.Index(layers, parent); index >= 0 {
			return index
		}
	}
	t.Fatalf("%s is in no layer; add it to layers and to docs/contributing/code.md", directory)
	return 0
}

func TestImportsPointDown(t *testing.T) {
	for directory, files := range parsePackages(t) {
		layerIndex := getLayerIndex(t, directory)
		for _, imported := range listModuleImports(files) {
			if getLayerIndex(t, imported) < layerIndex {
				t.Errorf("%s imports %s, which is in a higher layer", directory, imported)
			}
		}
	}
}

func TestPurePackagesUseNoIOOrClock(t *testing.T) {
	for directory, files := range parsePackages(t) {
		// apierror imports gRPC and net/http for their status codes.
		if !slices.Contains(pureDirectories, layers[getLayerIndex(t, directory)]) || directory == "internal/model/apierror" {
			continue
		}
		for _, file := range files {
			for _, name := range listImpureNames(file) {
				t.Errorf("%s uses %s, which the simulator cannot replay", directory, name)
			}
		}
	}
}

// listImpureNames returns the qualified names in file that pureNamesByImport forbids.
func listImpureNames(file *ast.File) (names []string) {
	pureNamesByQualifier := map[string][]string{}
	for _, spec := range file.Imports {
		qualifier := path.Base(strings.TrimSuffix(getImportPath(spec), "/v2"))
		if spec.Name != nil {
			qualifier = spec.Name.Name
		}
		for prefix, pureNames := range pureNamesByImport {
			if strings.HasPrefix(getImportPath(spec)+"/", prefix+"/") {
				pureNamesByQualifier[qualifier] = pureNames
			}
		}
	}
	for node := range ast.Preorder(file) {
		if selector, isSelector := node.(*ast.SelectorExpr); isSelector {
			if qualifier, isIdentifier := selector.X.(*ast.Ident); isIdentifier {
				if pureNames, found := pureNamesByQualifier[qualifier.Name]; found && !slices.Contains(pureNames, selector.Sel.Name) {
					names = append(names, qualifier.Name+"."+selector.Sel.Name)
				}
			}
		}
	}
	return names
}

// A checker that shared the product's decision code would share its bugs.
func TestHistoryCheckerImportsNoDecisionCode(t *testing.T) {
	for _, imported := range listModuleImports(parsePackages(t)["internal/dev/history"]) {
		if imported == "internal/model" || imported == "internal/state" {
			t.Errorf("internal/dev/history imports %s", imported)
		}
	}
}

func TestEveryPackageHasAComment(t *testing.T) {
	for directory, files := range parsePackages(t) {
		isGenerated := !slices.ContainsFunc(files, func(file *ast.File) bool { return !ast.IsGenerated(file) })
		if !isGenerated && !slices.ContainsFunc(files, func(file *ast.File) bool { return file.Doc != nil }) {
			t.Errorf("%s has no package comment", directory)
		}
	}
}

func TestDocumentsHaveNoDeadLink(t *testing.T) { testutil.RequireLiveLinks(t, repositoryRoot) }
