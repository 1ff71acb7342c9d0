package manifest_test

import (
	"errors"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/ops/manifest"
)

func TestKnownIssueRoleThatWasPrunedWithoutAClockInFormat5IsOmitted(t *testing.T) {
	connection, setFormat := connectToNewServer(t), func(s *manifest.State) { s.SetFormat5(true) }
	applyItems(t, connection, authorityItems, setFormat)
	applyItems(t, connection, "", func(s *manifest.State) { setFormat(s); s.RemoveClock() })
	plan := applyItems(t, connection, authorityItems, setFormat)
	testutil.ExpectFailure(t, "it was revoked by hand", func() error {
		if len(plan.Withheld) > 0 {
			return errors.New(plan.Withheld[0])
		}
		return nil
	})
}
