package provisioning_test

import (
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
