package provisioning_test

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

func TestReuseRefusesEveryCredentialThatWasIssuedBeforeIt(t *testing.T) {
	f := statetest.NewFixture(t).ProvisionUser(0)
	issueCredentials := func() []*wire.Caller {
		token := &wire.Caller{Subject: "dana", NotAfterUnixNanos: int64(model.MaxTime), IssuedUnixNanos: int64(f.Now)}
		external := issueCertificate(f, "dana")
		external.NotBeforeUnixNanos, external.IssuedUnixNanos = int64(f.Now), int64(f.Now)
		return []*wire.Caller{issueCertificate(f, "dana"), token, external}
	}
	former := issueCredentials()
	f.AdvanceTime(2 * time.Second)
	reuseSubject(f)
	for index, present := range issueCredentials() {
		policy := f.Machine.GetSummary().Access
		statetest.RequireReason(t, policy.Authenticate(former[index], f.GetInterval()), apierror.Unauthenticated, "another user")
		statetest.RequireReason(t, policy.Authenticate(present, f.GetInterval()), statetest.Succeeded)
		f.ReopenMachine(state.Options{})
	}
}

func TestReusedSubjectReadsNoGrantOfItsFormerUser(t *testing.T) {
	f := statetest.NewFixture(t).ProvisionUser(0)
	former := f.IssueGrant("dana", time.Hour)
	reuseSubject(f)
	f.IssueGrant("dana", time.Hour)
	listed, _ := f.ListAllGrants("dana", &pb.ListGrantsRequest{IncludeInactive: true})
	testutil.RequireEqual(t, "listed grant count", len(listed), 1)
	_, err := f.NewReader().GetGrant(statetest.NewCaller("dana"), &pb.GetGrantRequest{GrantId: former.GrantId})
	statetest.RequireReason(t, apierror.From(err), apierror.PermissionDenied)
}

func TestReplayedSuspensionIsATraceOfAFormerUser(t *testing.T) {
	f := statetest.NewFixture(t).ProvisionUser(0)
	f.RestoreState(0)
	f.AdvanceTime(0)
	f.AdvanceTime(time.Hour)
	f.ExpectWriteBy(statetest.RecoveryCaller, f.NewSuspension("alex"), statetest.Succeeded)
	f.AcceptGrantsAsRecovery()
	f.RunWrite("scim", statetest.PutUserFormat, "new", "alex", 0)
	testutil.RequireEqual(t, "the subject is reused", f.Machine.GetSummary().Access.GetReuse("alex").Index != 0, true)
}

func TestReuseAdmitsABackdatedTokenOnlyWithTheNewUsersID(t *testing.T) {
	const putFormat = `put_directory_entry {entry {kind: USER entry_id: %q external_id: %q name: %q target: %[3]q active: true revision: %d}}`
	for name, test := range map[string]struct {
		formerID, tokenUserID string
		backdating            time.Duration
		isValid               bool
	}{
		"new user":          {"former", "new", 5 * time.Minute, true},
		"former user":       {"former", "former", 5 * time.Minute, false},
		"old token":         {"former", "new", time.Hour, false},
		"same ID":           {"new", "new", 5 * time.Minute, false},
		"unknown former ID": {"", "new", 5 * time.Minute, false},
	} {
		creation := fmt.Sprintf(putFormat, "second", "new", "dana", 0)
		for _, writes := range [][2]string{
			{`deprovision {kind: USER entry_id: "first"}`, creation},
			{fmt.Sprintf(putFormat, "first", test.formerID, "erin", 1), creation},
		} {
			f := statetest.NewFixture(t)
			f.RunWrite("admin", putFormat, "first", test.formerID, "dana", 0)
			f.RunWrite("admin", "%s", writes[0])
			f.RunWrite("admin", "%s", writes[1])
			f.ReopenMachine(state.Options{})
			for _, subject := range []string{"dana", "Dana"} {
				token := &wire.Caller{
					Subject: subject, NotAfterUnixNanos: int64(model.MaxTime), IssuedUnixNanos: int64(f.Now.Add(-test.backdating)),
					UserIdDigests: [][]byte{model.HashUserID("pairwise"), model.HashUserID(test.tokenUserID)},
				}
				testutil.RequireEqual(t, name, f.Machine.GetSummary().Access.Authenticate(token, f.GetInterval()) == nil, test.isValid)
			}
		}
	}
}
