package testserver

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
)

func TestReadBesideAWriteHasAnExactTime(t *testing.T) {
	r, err := newReplica()
	testutil.RequireNoError(t, err)
	hasApplied := false
	// The Checker reads the clocks between those two steps.
	r.checker, r.publisher = check.NewChecker(func() clock.Reading {
		if !hasApplied && r.mutex.TryLock() {
			r.mutex.Unlock()
			hasApplied = true
			_, err := r.advanceTime(time.Second)
			testutil.RequireNoError(t, err)
		}
		return clock.Reading{}
	}, &check.RoundRequests{})
	var interval model.Interval
	testutil.RequireNoError(t, r.Read(t.Context(), newCaller(adminSubject, nil), func(_ *queries.Reader, actual model.Interval) error {
		interval = actual
		return nil
	}))
	testutil.RequireEqual(t, "upper bound of the interval", interval.Latest, interval.Earliest)
}

func TestPastLookupIsAnsweredLongAfterARemovalThatCascades(t *testing.T) {
	r, err := newReplica()
	testutil.RequireNoError(t, err)
	caller, factory := newCaller(adminSubject, nil), statetest.NewFixture(t)
	var times []model.Time
	for _, text := range []string{
		`create_group {group: "sre"}`, `grant {group: "sre" resource: "docs" actions: "read" ttl {seconds: 86400}}`,
		`add_member {group: "sre" subject: "alice" ttl {seconds: 86400}}`, `remove_member {group: "sre" subject: "alice"}`,
	} {
		factory.Now = r.GetSummary().Floor
		results, err := r.Write(t.Context(), caller, []*pb.Write{factory.ParseWrite("%s", text)})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "error of "+text, results[0].Error, nil)
		times = append(times, r.GetSummary().Floor)
		_, err = r.advanceTime(2 * time.Hour)
		testutil.RequireNoError(t, err)
	}
	for index, expectedCount := range []int{0, 0, 1, 0} {
		testutil.RequireNoError(t, r.Read(t.Context(), caller, func(reader *queries.Reader, interval model.Interval) error {
			page, err := reader.ListSubjects(caller, &pb.ListSubjectsRequest{Action: "read", Resource: "docs", At: times[index].ToProto()}, interval)
			testutil.RequireEqual(t, fmt.Sprint("subject count after write ", index), len(page.GetSubjects()), expectedCount)
			return err
		}))
	}
}
