package state_test

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestRecordThatMayHaveEndedMeetsNoPrecondition(t *testing.T) {
	const atomicFormat = `atomic_write {preconditions {%s} writes {grant {subject: "bob" resource: "db" actions: "read" ttl {seconds: 60}}}}`
	for format, expected := range map[migration.Format]string{
		migration.Format5: statetest.Succeeded, migration.Format6: apierror.FailedPrecondition,
	} {
		for _, isDataLoss := range []bool{false, true} {
			f, caller := statetest.NewFixtureOfFormat(t, format), statetest.NewCaller("admin")
			required := f.IssueGrant("alice", time.Hour)
			f.RunWrite("admin", `create_group {group: "team"}`)
			f.RunWrite("admin", `add_member {group: "team" subject: "alice" ttl {seconds: 3600}}`)
			preconditions := []string{fmt.Sprintf("grant_id: %q", required.GrantId), `group: "team" subject: "alice"`}
			for _, precondition := range preconditions {
				f.RunWrite("admin", atomicFormat, precondition)
			}
			if isDataLoss {
				f.RestoreState(0)
				caller = statetest.RecoveryCaller
			} else {
				f.Now = model.TimeFromProto(required.ExpiresAt).Add(-statetest.IntervalWidth / 2)
			}
			for _, precondition := range preconditions {
				f.ExpectWriteBy(caller, f.ParseWrite(atomicFormat, precondition), expected)
				f.ExpectWriteBy(caller, f.ParseWrite(atomicFormat, precondition+" absent: true"), apierror.FailedPrecondition)
			}
		}
	}
}
