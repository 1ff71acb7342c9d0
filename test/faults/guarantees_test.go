package faults

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestGuaranteesNameExistingTests(t *testing.T) {
	var sources strings.Builder
	for _, pattern := range []string{
		"../*_test.go", "../*/*_test.go", "../../client/*_test.go", "../../internal/*/*_test.go", "../../internal/*/*/*_test.go",
	} {
		paths, err := filepath.Glob(pattern)
		testutil.RequireNoError(t, err)
		for _, path := range paths {
			sources.WriteString(testutil.ReadFile(t, path))
		}
	}
	_, section, _ := strings.Cut(testutil.ReadFile(t, "../../docs/contributing/promise-tests.md"), "\n## Tests\n")
	matches := regexp.MustCompile("`(?:Test)?([A-Z][a-z][^`]+)`").FindAllStringSubmatch(strings.ReplaceAll(section, "`Test`", ""), -1)
	if len(matches) == 0 {
		t.Fatal("docs/contributing/promise-tests.md names no test")
	}
	for _, match := range matches {
		if !strings.Contains(sources.String(), "func Test"+match[1]+"(") {
			t.Errorf("docs/contributing/promise-tests.md names Test%s, which does not exist", match[1])
		}
	}
}
