package state_test

import (
	"errors"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

// The token has no claim that equals the external ID.
func TestKnownIssueReuseRefusesTheNewUsersBackdatedToken(t *testing.T) {
	const putFormat = `put_directory_entry {entry {kind: USER entry_id: %q external_id: %[1]q name: "dana" target: "dana" active: true}}`
	f := statetest.NewFixture(t)
	f.RunWrite("admin", putFormat, "former")
	f.RunWrite("admin", `deprovision {kind: USER entry_id: "former"}`)
	f.RunWrite("admin", putFormat, "new")
	f.AdvanceTime(time.Minute)
	authenticateToken := func(backdating time.Duration) error {
		caller := statetest.NewCaller("dana")
		caller.CertificateSerial, caller.IssuedUnixNanos = "", int64(f.Now.Add(-backdating))
		if !f.Machine.GetSummary().Access.IsCredentialValid(caller, f.Now) {
			return errors.New("the token is refused")
		}
		return nil
	}
	testutil.RequireNoError(t, authenticateToken(0))
	testutil.ExpectFailure(t, "is refused", func() error { return authenticateToken(5 * time.Minute) })
}
