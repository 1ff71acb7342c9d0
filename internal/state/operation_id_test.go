package state_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

func encodeMessage(t testing.TB, value interface{ MarshalVT() ([]byte, error) }) string {
	t.Helper()
	encoded, err := value.MarshalVT()
	testutil.RequireNoError(t, err)
	return string(encoded)
}

func newGrantWithID(f *statetest.Fixture, id string) *pb.Write {
	write := f.NewGrant("alice", time.Hour)
	write.GetGrant().OperationId = id
	return write
}

func TestRetryReturnsTheOriginalBytes(t *testing.T) {
	for _, test := range operationTests {
		for _, caller := range []string{test.permitted[0], "unprivileged"} {
			t.Run(test.name+" by "+caller, func(t *testing.T) {
				f := statetest.NewFixture(t)
				alice, bob, _ := f.IssueChain()
				write := test.newWrite(f, bob)
				results := f.ApplyWrites(caller, write, write)
				original := encodeMessage(t, results[0])
				testutil.RequireEqual(t, "retry in the same entry", encodeMessage(t, results[1]), original)
				f.ReopenMachine(state.Options{})
				testutil.RequireEqual(t, "retry after a restart", encodeMessage(t, f.ApplyWrites(caller, write)[0]), original)

				f.ApplyWrites("admin", f.NewRevoke(alice), f.NewRevokeSubject("x"), f.NewAddRole("unprivileged", "admin"),
					f.NewRemoveRole("admin", "admin"))
				f.AdvanceTime(model.RetryWindow)
				f.ClockFailure = apierror.ClockEvidenceStale
				before := f.DescribeState()
				testutil.RequireEqual(t, "last retry, without a clock", encodeMessage(t, f.ApplyWrites(caller, write)[0]), original)
				testutil.RequireEqual(t, "state after a retry", f.DescribeState(), before)

				f.ClockFailure = ""
				f.AdvanceTime(1)
				f.ExpectWrite(caller, write, apierror.RetryWindowClosed)
			})
		}
	}
}

func TestRetryOutlivesItsGrant(t *testing.T) {
	f := statetest.NewFixture(t)
	write := f.NewGrant("alice", time.Second)
	write.GetGrant().OperationId = f.NewIDAt(f.Now.Add(idempotency.MaxSkew))
	original := f.ExpectWrite("admin", write, statetest.Succeeded)
	f.AdvanceTime(model.RetryWindow + idempotency.MaxSkew)
	f.ExpectCheck("alice", "docs", pb.Reason_NO_GRANT)
	testutil.RequireEqual(t, "retry", encodeMessage(t, f.ExpectWrite("admin", write, statetest.Succeeded)), encodeMessage(t, original))
}

func TestOperationIDIsBoundToItsCallerAndRequest(t *testing.T) {
	f := statetest.NewFixture(t)
	id := f.NewID()
	original := f.ExpectWrite("admin", newGrantWithID(f, id), statetest.Succeeded)
	different := newGrantWithID(f, id)
	different.GetGrant().Reason = "another"
	f.ExpectWrite("admin", different, apierror.OperationIDReused)
	statetest.RequireSameMessage(t, f.ExpectWrite("admin", newGrantWithID(f, strings.ToUpper(id)), statetest.Succeeded), original)
	f.ExpectWrite("unprivileged", newGrantWithID(f, id), apierror.PermissionDenied)
}

func TestOperationIDMustBeAUUIDv7(t *testing.T) {
	f := statetest.NewFixture(t)
	for _, id := range []string{
		"", "1", "01941f29-7c00-4a3b-9c4d-5e6f708192a3", "01941f29-7c00-7a3b-cc4d-5e6f708192a3", "urn:uuid:" + idempotency.ExampleOperationID,
	} {
		f.ExpectWrite("admin", newGrantWithID(f, id), apierror.OperationIDInvalid, idempotency.ExampleOperationID)
	}
	statetest.RequireReason(t, state.ValidateWrite(newGrantWithID(f, idempotency.ExampleOperationID)), statetest.Succeeded)
}

func TestNewOperationIDMustBeNearTheFloor(t *testing.T) {
	f := statetest.NewFixture(t)
	for offset, reason := range map[time.Duration]string{
		-model.RetryWindow - time.Millisecond:   apierror.RetryWindowClosed,
		-idempotency.MaxSkew - time.Millisecond: apierror.OperationIDSkewed,
		-idempotency.MaxSkew:                    statetest.Succeeded,
		idempotency.MaxSkew:                     statetest.Succeeded,
		idempotency.MaxSkew + time.Millisecond:  apierror.OperationIDSkewed,
	} {
		if failure := f.ExpectWrite("admin", newGrantWithID(f, f.NewIDAt(f.Now.Add(offset))), reason).Error; failure != nil {
			testutil.RequireEqual(t, "cluster time", failure.Metadata[apierror.MetadataClusterTime], "2027-01-15T08:00:00Z")
		}
	}
	f.ExpectWrite("admin", newGrantWithID(f, "ffffffff-ffff-7fff-bfff-ffffffffffff"), apierror.OperationIDSkewed)

	early := newGrantWithID(f, f.NewIDAt(f.Now.Add(time.Hour)))
	f.ExpectWrite("admin", early, apierror.OperationIDSkewed)
	f.AdvanceTime(time.Hour)
	f.ExpectWrite("admin", early, statetest.Succeeded)
}

func TestClockFailureRecordsNothing(t *testing.T) {
	for _, test := range operationTests {
		t.Run(test.name, func(t *testing.T) {
			f := statetest.NewFixture(t)
			_, bob, _ := f.IssueChain()
			write, expected := test.newWrite(f, bob), statetest.Succeeded
			// The floor stands still while true time, and so the ID, moves on.
			f.ClockFailure = apierror.ClockDisagreement
			f.AdvanceTime(30 * time.Minute)
			message := write.ProtoReflect()
			request := message.Get(message.WhichOneof(message.Descriptor().Oneofs().Get(0))).Message()
			request.Set(request.Descriptor().Fields().ByName(idempotency.OperationIDField), protoreflect.ValueOfString(f.NewID()))
			if test.needsClock {
				expected = apierror.ClockDisagreement
			}
			testutil.RequireEqual(t, "IsRevocation", writekind.IsRevocation(write), test.isRevocation)
			f.ExpectWrite(test.permitted[0], write, expected)
			testutil.RequireEqual(t, "floor", f.Machine.GetSummary().Floor, statetest.StartTime)
			f.ClockFailure = ""
			f.ExpectWrite(test.permitted[0], write, statetest.Succeeded)
		})
	}
}

func TestInvalidClockRecordDoesNotMoveTheFloor(t *testing.T) {
	f := statetest.NewFixture(t)
	write := f.NewGrant("alice", time.Hour)
	f.Now = statetest.StartTime.Add(time.Minute)
	entry := f.NewEntry(statetest.NewCaller("admin"), write)
	entry.Clock.Evidence[0].MaxAgeNanos = int64(time.Second)
	testutil.RequireEqual(t, "reason", f.ApplyEntry(entry).Results[0].Writes[0].Error.GetReason(), apierror.ClockEvidenceStale)
	f.Now = statetest.StartTime.Add(-time.Minute)
	f.ExpectWrite("admin", write, apierror.ClockRolledBack)
	f.Now = statetest.StartTime.Add(-statetest.IntervalWidth / 2)
	statetest.RequireSameMessage(t, f.ExpectWrite("admin", write, statetest.Succeeded).TimeFloor, statetest.StartTime.ToProto())
}

func TestDataLossClosesEveryRetryWindow(t *testing.T) {
	for _, format := range []migration.Format{migration.Format3, migration.LatestFormat} {
		verifyDataLossClosesRetryWindows(t, format)
	}
}

func verifyDataLossClosesRetryWindows(t *testing.T, format migration.Format) {
	f := statetest.NewFormat1Fixture(t)
	f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(format)})
	surviving := f.NewGrant("alice", time.Hour)
	f.ExpectWrite("admin", surviving, statetest.Succeeded)
	// These were acknowledged 20 minutes after the last surviving entry.
	f.Now = f.Now.Add(20 * time.Minute)
	lostRevoke := f.NewRevokeSubject("x")
	lostGrant := f.NewGrant("x", time.Hour)
	lostFromFastClock := newGrantWithID(f, f.NewIDAt(f.Now.Add(idempotency.MaxSkew)))
	f.LoseData()
	f.ReopenMachine(state.Options{})

	f.ClockFailure = apierror.ClockEvidenceMissing
	f.ExpectWrite("admin", lostGrant, apierror.ClockEvidenceMissing)
	f.ExpectWrite("admin", f.NewRevokeSubject("y"), statetest.Succeeded)

	f.ClockFailure = ""
	failure := f.ExpectWrite("admin", f.NewGrant("y", time.Hour), apierror.RetryWindowClosed).Error
	minTime, err := time.Parse(time.RFC3339, failure.Metadata[apierror.MetadataMinOperationTime])
	testutil.RequireNoError(t, err)
	reminted := newGrantWithID(f, f.NewIDAt(model.NewTime(minTime)))
	f.ExpectWrite("admin", reminted, apierror.Recovering)
	f.AdvanceTime(2 * statetest.IntervalWidth)
	f.ExpectWrite("admin", reminted, statetest.Succeeded)
	revocation := f.NewRevokeSubject("y")
	if format >= migration.Format4 {
		f.ExpectWrite("admin", revocation, apierror.RetryWindowClosed)
		revocation.GetRevokeSubject().OperationId = f.NewIDAt(model.NewTime(minTime))
	}
	f.ExpectWrite("admin", revocation, statetest.Succeeded)

	for range 3 {
		for _, write := range []*pb.Write{surviving, lostRevoke, lostGrant, lostFromFastClock} {
			f.ExpectWrite("admin", write, apierror.RetryWindowClosed)
		}
		f.AdvanceTime(idempotency.MaxSkew)
		f.ReopenMachine(state.Options{})
	}
	f.ExpectWrite("admin", f.NewGrant("y", time.Hour), statetest.Succeeded)
}

func TestDataLossSuspendsGrantsUntilTheyAreAccepted(t *testing.T) {
	f := statetest.NewFixture(t)
	_, _, carol := f.IssueChain()
	f.LoseData()
	f.AdvanceTime(0)
	f.AdvanceTime(2 * idempotency.MaxSkew)
	f.IssueGrant("dave", time.Hour)
	f.ExpectWrite("admin", f.NewRevoke(carol), statetest.Succeeded)
	for range 2 {
		testutil.RequireEqual(t, "GrantsSuspended", f.Machine.GetSummary().GrantsSuspended, true)
		f.ExpectCheck("bob", "docs/a", pb.Reason_REVOKED)
		f.ExpectCheck("dave", "docs/a", pb.Reason_ALLOWED)
		f.ReopenMachine(state.Options{})
	}
	f.ExpectWrite("admin", f.NewAcceptGrants(), statetest.Succeeded)
	for range 2 {
		testutil.RequireEqual(t, "GrantsSuspended", f.Machine.GetSummary().GrantsSuspended, false)
		f.ExpectCheck("bob", "docs/a", pb.Reason_ALLOWED)
		f.ExpectCheck("carol", "docs/a", pb.Reason_REVOKED)
		f.ReopenMachine(state.Options{})
	}
}

func TestRetriesWithSkewedIDsKeepTheirOutcomesAcrossRestarts(t *testing.T) {
	f := statetest.NewFixture(t)
	var writes []*pb.Write
	var grantIDs []string
	for range 500 {
		f.AdvanceTime(time.Duration(f.Random.Int64N(int64(time.Second))))
		write := f.NewGrant("alice", time.Hour)
		skew := time.Duration(f.Random.Int64N(int64(idempotency.MaxSkew))) - idempotency.MaxSkew/2
		write.GetGrant().OperationId = f.NewIDAt(f.Now.Add(skew))
		writes = append(writes, write)
		grantIDs = append(grantIDs, f.ExpectWrite("admin", write, statetest.Succeeded).Grant.GrantId)
		if f.Random.IntN(20) == 0 {
			f.ReopenMachine(state.Options{})
		}
		for _, position := range []int{len(writes) - 1, f.Random.IntN(len(writes))} {
			testutil.RequireEqual(t, "grant ID of a retry", f.ExpectWrite("admin", writes[position], statetest.Succeeded).Grant.GrantId,
				grantIDs[position])
		}
	}
}
