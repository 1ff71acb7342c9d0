package state_test

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

func TestCredentialCannotRevokeBeforeItsStart(t *testing.T) {
	f, caller := statetest.NewFixture(t), statetest.NewCaller("admin")
	caller.NotBeforeUnixNanos = int64(f.Now.Add(time.Hour))
	f.ExpectWriteBy(caller, f.NewRevokeSubject("alice"), apierror.Unauthenticated, "not valid before")
	// A revocation is refused only if the start is certainly in the future.
	caller.NotBeforeUnixNanos = int64(f.GetInterval().Latest)
	f.ExpectWriteBy(caller, f.NewRevokeSubject("alice"), statetest.Succeeded)

	// A replica of an earlier release would apply it.
	f = statetest.NewFormat1Fixture(t)
	caller.NotBeforeUnixNanos = int64(f.Now.Add(time.Hour))
	f.ExpectWriteBy(caller, f.NewRevokeSubject("alice"), statetest.Succeeded)
}
