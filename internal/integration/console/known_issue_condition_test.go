package console

import (
	"errors"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueMyAccessShowsNoRefusalForContradictoryTestsOfTheContext(t *testing.T) {
	f := startPageFixture(t, `put_condition {name: "test" expression: "context.level > 2 && context.level < 1"}`,
		strings.Replace(aliceGrant, "ttl", `condition: "test" ttl`, 1))
	page := f.getText("alice", "")
	f.requireText(page, "prod/db")
	testutil.ExpectFailure(t, "the page shows no refusal", func() error {
		if !strings.Contains(page, refusedBadge) {
			return errors.New("the page shows no refusal")
		}
		return nil
	})
}
