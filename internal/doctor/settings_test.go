package doctor

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
)

func TestIssuersMayDifferOnlyInTheirPaths(t *testing.T) {
	newSettings := func(issuer, path string) config.Settings {
		return normalizeSettings(config.Settings{"token_issuers": fmt.Sprintf(`[{"issuer":%q,"ca_file":%q}]`, issuer, path)})
	}
	testutil.RequireEqual(t, "differences", len(listDifferences(newSettings("a", "one.crt"), newSettings("a", "two.crt"))), 0)
	testutil.RequireEqual(t, "differences", fmt.Sprint(listDifferences(newSettings("a", "one.crt"), newSettings("b", "one.crt"))),
		`[token_issuers[0].issuer is "a", not "b"]`)
}
