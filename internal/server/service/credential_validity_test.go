package service

import (
	"context"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// outageReplica has a quorum, but no decision interval.
type outageReplica struct {
	Replica
	fixture *statetest.Fixture
	bounds  model.TimeBounds
}

func (r outageReplica) GetSummary() *tables.Summary     { return r.fixture.Machine.GetSummary() }
func (r outageReplica) GetTimeBounds() model.TimeBounds { return r.bounds }
func (outageReplica) GetReadiness() *apierror.Error     { return errNoInterval }

func (r outageReplica) Read(_ context.Context, _ *wire.Caller, query func(*queries.Reader, model.Interval) error) error {
	reader, err := r.fixture.Machine.NewReader()
	if err != nil {
		return err
	}
	defer reader.Close()
	return query(reader, model.Interval{Latest: model.MaxTime})
}

func TestUndecidedCredentialCanOnlyRemoveAccessInAClockOutage(t *testing.T) {
	const admitted, expired, undecided = "", apierror.Unauthenticated, apierror.ClockEvidenceMissing
	f := statetest.NewFixture(t)
	interval := model.Interval{Earliest: f.Now.Add(time.Hour), Latest: f.Now.Add(3 * time.Hour)}
	revoke := &pb.Write{Operation: &pb.Write_RevokeSubject{RevokeSubject: &pb.RevokeSubjectRequest{OperationId: f.NewID(), Subject: "bob"}}}
	for _, test := range []struct {
		lifetime                           time.Duration
		isConfirmed                        bool
		revoke, acceptTime, everyOtherCall string
	}{
		{time.Minute, true, expired, expired, expired},
		{90 * time.Minute, true, admitted, undecided, undecided},
		{150 * time.Minute, true, admitted, admitted, undecided},
		{4 * time.Hour, true, admitted, admitted, admitted},
		{time.Minute, false, admitted, undecided, undecided},
		{4 * time.Hour, false, admitted, admitted, undecided},
	} {
		replica := outageReplica{fixture: f, bounds: model.TimeBounds{Interval: interval, IsConfirmed: test.isConfirmed}}
		s := &service{Options: Options{Replica: replica, Admission: admission.NewController(1, 1<<30)}}
		caller := &wire.Caller{Subject: "admin", CertificateSerial: "1", NotAfterUnixNanos: int64(f.Now.Add(test.lifetime))}
		validateWrite := func(write *pb.Write) *apierror.Error {
			if failure := s.authenticateForRevocation(t.Context(), caller); failure != nil {
				return failure
			}
			return (&batchValidator{service: s, caller: caller}).validateWrite(t.Context(), write)
		}
		requireReason := func(call string, failure *apierror.Error, expected string) {
			t.Helper()
			reason := admitted
			if failure != nil {
				reason = failure.Reason
			}
			testutil.RequireEqual(t, call+" with a lifetime of "+test.lifetime.String(), reason, expected)
		}
		readError := s.readState(t.Context(), caller, func(*queries.Reader, model.Interval) error { return nil })
		requireReason("read", apierror.From(readError), test.everyOtherCall)
		requireReason("open watch", s.checkValidityWithoutClock(caller), test.everyOtherCall)
		requireReason("revoke", validateWrite(revoke), test.revoke)
		requireReason("AcceptTime", validateWrite(f.NewAcceptTime(f.Now.Add(2*time.Hour))), test.acceptTime)
	}
}
