package console

import (
	"fmt"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestMyAccessShowsARefusalForAnExpressionThatNoContextMeets(t *testing.T) {
	for expression, isRefused := range map[string]bool{
		`false`: true, `context.level > 2 && now.isBefore("2001-01-01T00:00:00Z")`: true,
		`has(context.level)`: false, `size(context) > 0`: false, `now.isAfter("2200-01-01T00:00:00Z") || context.level > 2`: false,
	} {
		f := startPageFixture(t, fmt.Sprintf(`put_condition {name: "test" expression: %q}`, expression),
			strings.Replace(aliceGrant, "ttl", `condition: "test" ttl`, 1))
		page := f.getText("alice", "")
		f.requireText(page, "prod/db")
		testutil.RequireEqual(t, "the refusal for "+expression, strings.Contains(page, refusedBadge), isRefused)
	}
}
