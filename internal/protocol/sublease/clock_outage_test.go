package sublease

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

func TestFeedSendsStateInAClockOutageOnlyToACertainlyValidCredential(t *testing.T) {
	f, caller := statetest.NewFixture(t), statetest.NewCaller("admin")
	caller.NotAfterUnixNanos = int64(f.Now.Add(time.Hour))
	subscription, failure := NewSubscription(caller, &wire.FeedRequest{Scope: []string{"**"}})
	testutil.RequireEqual(t, "the refusal", failure, nil)
	buildUpdate := func(earliest, latest time.Duration) (*wire.FeedUpdate, error) {
		bounds := &model.TimeBounds{Interval: model.Interval{Earliest: f.Now.Add(earliest), Latest: f.Now.Add(latest)}, IsConfirmed: true}
		update, _, err := subscription.BuildUpdate(&Offer{Machine: f.Machine, Summary: f.Machine.GetSummary(), TimeBounds: bounds})
		return update, err
	}
	_, err := buildUpdate(0, time.Minute)
	testutil.RequireEqual(t, "the error for a valid credential", err, ErrSnapshotNeeded)
	update, err := buildUpdate(0, 2*time.Hour)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "an undecided credential gets state", update.Cursor != nil || len(update.Changes) > 0, false)
	_, err = buildUpdate(2*time.Hour, 3*time.Hour)
	testutil.RequireEqual(t, "the reason for an expired credential", apierror.From(err).Reason, access.NewExpiryError(caller).Reason)
}
