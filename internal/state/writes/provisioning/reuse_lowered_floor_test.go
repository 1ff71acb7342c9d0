package provisioning_test

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

func TestCertificateFromTheWrongTimeNeverAuthenticatesAsTheNextUser(t *testing.T) {
	const clockOffset = 30 * 24 * time.Hour
	f := statetest.NewFixture(t).ProvisionUser(0)
	lastCorrectTime := f.Now
	f.AdvanceTime(clockOffset)
	former := issueCertificate(f, "dana")
	f.AdvanceTime(10 * time.Minute)
	reuseSubject(f)
	f.Now = lastCorrectTime.Add(time.Hour)
	f.RestoreState(lastCorrectTime)
	f.AcceptGrantsAsRecovery()
	present := issueCertificate(f, "dana")

	f.AdvanceTime(clockOffset)
	policy := f.Machine.GetSummary().Access
	statetest.RequireReason(t, policy.Authenticate(former, f.GetInterval()), apierror.Unauthenticated, "another user")
	statetest.RequireReason(t, policy.Authenticate(present, f.GetInterval()), statetest.Succeeded)
	statetest.RequireReason(t, policy.Authenticate(issueCertificate(f, "dana"), f.GetInterval()), statetest.Succeeded)
}
