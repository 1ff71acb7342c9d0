package backup

import (
	"errors"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueRestoreAcceptsABackupThatNoNodeWrote(t *testing.T) {
	// newRestoreOptions writes the backup from the configuration alone, without a private key.
	_, err := Restore(newRestoreOptions(t, time.Now()))
	testutil.ExpectFailure(t, "accepted an unsigned backup", func() error {
		if err == nil {
			return errors.New("the restore accepted an unsigned backup, expected a refusal")
		}
		return nil
	})
}
