package grants_test

import (
	"errors"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

func TestKnownIssueRevokedShapesCountUntilThePurge(t *testing.T) {
	f, newDelegation := newRevokedShapesFixture(t, tables.MaxDelegatedShapeCount, (*statetest.Fixture).NewRevokeSubject)
	testutil.ExpectFailure(t, "limit of 64 shapes", func() error {
		if failure := apierror.FromProto(f.ApplyWrites("alice", newDelegation())[0].Error); failure != nil {
			return failure
		}
		return nil
	})
}

func TestKnownIssueRemovalOfAMisspelledSubjectSucceeds(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueGrant("alice", time.Hour)
	testutil.ExpectFailure(t, "has no error", func() error {
		if f.ApplyWrites("admin", f.NewRevokeSubject("alcie"))[0].Error == nil {
			return errors.New("the removal of a misspelled subject has no error")
		}
		return nil
	})
}
