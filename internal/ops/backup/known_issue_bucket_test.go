//go:build integration

package backup

import (
	"polaris.example/grantd/internal/base/testutil"
)

// checkKnownIssueNewDirectoryLeavesAGap is a scenario of TestUpload. The voter still has the entries of the gap.
func checkKnownIssueNewDirectoryLeavesAGap(s *uploadScenario) {
	s.issueGrant("alice")
	input := newInputUntil(s.options.Upload, s.getFloor())
	s.issueGrant("bob")
	s.options.Directory = s.TempDir()
	s.requireUpload()
	testutil.ExpectFailure(s, "the log archive has no later entry", func() error {
		_, err := Verify(input, s.getConfigPath())
		return err
	})
}
