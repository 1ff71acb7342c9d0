package console

import (
	"errors"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueMyAccessShowsNoRefusalForAFalseExpression(t *testing.T) {
	f := startPageFixture(t, `put_condition {name: "never" expression: "false"}`,
		strings.Replace(aliceGrant, "ttl", `condition: "never" ttl`, 1))
	page := f.getText("alice", "")
	f.requireText(page, "prod/db")
	testutil.ExpectFailure(t, "shows no refusal", func() error {
		if !strings.Contains(page, refusedBadge) {
			return errors.New("the page shows no refusal for a grant whose expression is false")
		}
		return nil
	})
}
