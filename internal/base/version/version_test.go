package version_test

import (
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/base/version"
)

func TestEveryPackageHasTheProgramsVersion(t *testing.T) {
	for path, expected := range map[string]string{
		"CHANGELOG.md":                  "\n## " + version.Number + "\n",
		"deploy/helm/grantd/Chart.yaml": "\nappVersion: " + version.Number + "\n",
		"sdk/java/pom.xml":              "<version>" + version.Number + "</version>",
		"sdk/python/pyproject.toml":     `version = "` + version.Number + `"`,
		"sdk/typescript/package.json":   `"version": "` + version.Number + `"`,
	} {
		if !strings.Contains(testutil.ReadFile(t, "../../../"+path), expected) {
			t.Errorf("%s lacks %q", path, expected)
		}
	}
}
