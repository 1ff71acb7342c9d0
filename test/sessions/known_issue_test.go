//go:build integration

package sessions

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueMissingPAMFileAdmitsWithoutAGrant(t *testing.T) {
	_, h, _ := startElevatedHost(t, "connect", "db/orders")
	directory := filepath.Join(h.directory, "etc", "pam.d")
	const rules = "auth required pam_permit.so\naccount required pam_permit.so\n"
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "other"), []byte(rules), 0o644))
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, "grantd-postgresql-payroll")))
	testutil.ExpectFailure(t, "without a grant", func() error {
		if h.startPSQLWithSettings("user=alice dbname=payroll", "SELECT 1").command.Wait() == nil {
			return errors.New("alice connected without a grant")
		}
		return nil
	})
}
