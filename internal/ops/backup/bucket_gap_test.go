//go:build integration

package backup

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

// checkNewDirectoryFillsTheLogGap is a scenario of TestUpload. The voter still has the entries of the gap.
func checkNewDirectoryFillsTheLogGap(s *uploadScenario) {
	s.issueGrant("alice")
	input := newInputUntil(s.options.Upload, s.getFloor())
	s.issueGrant("bob")
	s.options.Directory = s.TempDir()
	s.requireUpload()
	_, err := Verify(input, s.getConfigPath())
	testutil.RequireNoError(s, err)

	// The next generation has a log of its own before its gap.
	s.issueGrant("carol")
	s.requireUpload()
	s.issueGrant("dana")
	input = newInputUntil(s.options.Upload, s.getFloor())
	s.issueGrant("erin")
	s.options.Directory = s.TempDir()
	s.requireUpload()
	s.loseDisk()
	restore := s.newRestoreOptions("restored", "")
	restore.Input = input
	s.restoreAndResume(restore)
	s.expectCheck("dana", pb.Reason_ALLOWED)
	s.expectCheck("erin", pb.Reason_NO_GRANT)
}
