package idempotency_test

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestExpiredLaterIDHasOneEffectWhetherOrNotItsOutcomeIsReclaimed(t *testing.T) {
	for format, expected := range map[migration.Format]string{
		migration.Format4: statetest.Succeeded, migration.Format5: statetest.Succeeded, migration.Format6: apierror.FailedPrecondition,
	} {
		for _, isReclaimed := range []bool{false, true} {
			t.Run(fmt.Sprintf("format-%d/reclaimed-%t", format, isReclaimed), func(t *testing.T) {
				f := statetest.NewFixtureOfFormat(t, format)
				revocation := f.NewRevokeSubject("alice")
				f.ExpectWrite("admin", revocation, statetest.Succeeded)
				f.Now = f.Now.Add(model.RetryWindow + time.Minute)
				if isReclaimed {
					f.AdvanceTime(0)
					f.AdvanceTime(0)
				}
				testutil.RequireEqual(t, "the outcome is reclaimed", f.CountKeys(keyspace.PrefixOutcome) == 0, isReclaimed)
				results := f.ApplyEntry(f.NewBatchEntry(statetest.NewCaller("admin"), f.NewGrant("alice", time.Hour), revocation)).Results[0].Writes
				statetest.RequireReason(t, apierror.FromProto(results[0].Error), expected)
				statetest.RequireReason(t, apierror.FromProto(results[1].Error), apierror.RetryWindowClosed)
			})
		}
	}
}

func TestWriteWithAnExpiredIDIsNoRetryWhileItsOutcomeIsStillStored(t *testing.T) {
	f := statetest.NewFixture(t)
	write := f.NewGrant("alice", time.Hour)
	f.ExpectWrite("admin", write, statetest.Succeeded)
	f.AdvanceTime(model.RetryWindow + time.Second)
	retries, err := f.NewReader().FindRetries(statetest.NewCaller("admin"), &pb.BatchWriteRequest{Writes: []*pb.Write{write}})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "the write is a retry", retries[write], false)
}
