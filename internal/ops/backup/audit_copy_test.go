package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/replica/auditarchive"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/statetest"
)

// sealAuditSegment makes a segment with a routine record and a security record about subject.
func (v *testVoter) sealAuditSegment(subject string) {
	v.issueGrant(subject)
	v.runWrite(`add_role {subject: %q role: "checker"}`, subject)
	v.advanceTime(11 * time.Minute)
	v.updateArchives()
}

// requireSameAuditLog requires that the copy at location verifies, and answers queries about subject as the voter does.
func (v *testVoter) requireSameAuditLog(location, subject string) {
	v.Helper()
	archive, err := OpenAuditCopy(location)
	testutil.RequireNoError(v, err)
	verifier := audit.Verifier{RequiresComplete: true}
	for record, err := range archive.ReadRecords(0) {
		testutil.RequireNoError(v, err)
		testutil.RequireNoError(v, verifier.AddRecord(record))
	}
	testutil.RequireEqual(
		v,
		"verified records",
		uint64(verifier.GetReport().RecordCount),
		v.disk.GetMachine().GetSummary().GetAuditHead().LastSequence,
	)
	for _, request := range []*pb.QueryAuditRequest{
		{}, {PageSize: 2}, {Subject: subject}, {SecurityOnly: true}, {Subject: subject, SecurityOnly: true}, {Resource: "docs"},
	} {
		reader, err := v.disk.GetMachine().NewReader()
		testutil.RequireNoError(v, err)
		expected, err := reader.QueryAudit(statetest.NewCaller("admin"), request)
		testutil.RequireNoError(v, err)
		testutil.RequireNoError(v, reader.Close())
		actual, err := archive.QueryAudit(request)
		testutil.RequireNoError(v, err)
		if len(expected.Matches) == 0 || !proto.Equal(actual, expected) {
			v.Fatalf("query {%v} of the copy = %v, expected %v", request, actual, expected)
		}
	}
}

func TestAuditCopyAnswersAsTheClusterAndReportsWhatItLacks(t *testing.T) {
	t.Parallel()
	v, directory := newTestVoter(t, 1), t.TempDir()
	_, err := OpenAuditCopy(directory)
	requireErrorText(t, err, "has no audit segment")
	for number := range 3 {
		v.sealAuditSegment(fmt.Sprint("user", number))
	}
	v.followOnce(directory)
	v.requireSameAuditLog(directory, "user1")

	paths, _ := filepath.Glob(filepath.Join(directory, auditarchive.DirectoryName, "*.segment"))
	content, err := os.ReadFile(paths[1])
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(paths[1], content[:len(content)-1], 0o600))
	archive, err := OpenAuditCopy(directory)
	testutil.RequireNoError(t, err)
	_, err = archive.QueryAudit(&pb.QueryAuditRequest{})
	requireErrorText(t, err, "read audit segment "+paths[1])

	testutil.RequireNoError(t, os.Remove(paths[1]))
	archive, err = OpenAuditCopy(directory)
	testutil.RequireNoError(t, err)
	response, err := archive.QueryAudit(&pb.QueryAuditRequest{Subject: "user1"})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "gaps", len(response.Gaps), 1)
	testutil.RequireEqual(t, "cause of the gap", response.Gaps[0].Cause, pb.AuditGap_NOT_COPIED)
}
