package quota_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// newController returns a cluster with spare capacity, and a function that returns a delegation of the subject "controller".
func newController(t *testing.T) (*statetest.Fixture, func(ttl time.Duration) *pb.Write) {
	t.Parallel()
	f := statetest.NewFixture(t)
	f.Capacity = wire.Capacity_CAPACITY_SPARE
	parent := f.IssueGrant("controller", 24*time.Hour)
	return f, func(ttl time.Duration) *pb.Write {
		write := f.NewDelegation(parent, "job")
		write.GetDelegate().Ttl = durationpb.New(ttl)
		return write
	}
}

// checkUsage compares grantCount delegations of grantBytes each, which end in an hour, with the built-in quota.
func checkUsage(f *statetest.Fixture, grantCount, grantBytes int64) *apierror.Error {
	summary, quota := f.Machine.GetSummary(), tables.Quota{Subject: "controller", StoredQuota: &wire.StoredQuota{}}
	quota.AddUsage(keyspace.ChooseBucket(summary.Floor, summary.Floor.Add(time.Hour)), false, grantCount, grantCount*grantBytes)
	return summary.CheckQuota(quota.ToProto(summary), false)
}

func TestShortDelegationsExceedTheBuiltInQuotaOnlyWithSpareCapacity(t *testing.T) {
	f, newDelegation := newController(t)
	f.RepeatWrite("controller", 10, func() *pb.Write { return newDelegation(time.Hour) })
	f.ExpectUsage("controller", 0, 0)
	testutil.RequireEqual(t, "peak utilization", f.Machine.GetSummary().GetPeakQuotaUtilization(), 0)
	statetest.RequireReason(t, checkUsage(f, 50_000_000, 300), statetest.Succeeded)

	f.Capacity = wire.Capacity_CAPACITY_SCARCE
	f.ExpectWrite("controller", newDelegation(time.Minute), statetest.Succeeded)
	f.ExpectUsage("controller", 11, 0)
	statetest.RequireReason(t, checkUsage(f, 250_000, 200), statetest.Succeeded)
	statetest.RequireReason(t, checkUsage(f, 250_001, 200), apierror.QuotaExceeded, "little spare disk space or memory")
}

func TestExemptionSurvivesARestartAndOmitsLongDelegations(t *testing.T) {
	f, newDelegation := newController(t)
	short := f.ExpectWrite("controller", newDelegation(time.Minute), statetest.Succeeded).Grant
	f.ExpectWrite("controller", newDelegation(80*time.Minute), statetest.Succeeded)
	f.ReopenMachine(state.Options{})
	f.ExpectUsage("controller", 1, 0)
	renewal := &pb.RenewRequest{OperationId: f.NewID(), GrantId: short.GrantId, Ttl: durationpb.New(12 * time.Hour)}
	f.ExpectWrite("controller", &pb.Write{Operation: &pb.Write_Renew{Renew: renewal}}, statetest.Succeeded)
	f.ExpectUsage("controller", 2, 0)
}

func TestLargeDelegationsAreNotExempt(t *testing.T) {
	f, _ := newController(t)
	statetest.RequireReason(t, checkUsage(f, 5300, 14_000), apierror.QuotaExceeded, "67108864 bytes")
}

func TestLimitOfAnAdminHasNoExemption(t *testing.T) {
	for name, subject := range map[string]string{"own limit": "controller", "default limit": ""} {
		t.Run(name, func(t *testing.T) {
			f, newDelegation := newController(t)
			setQuota(f, subject, 1, 0)
			f.ExpectWrite("controller", newDelegation(time.Minute), statetest.Succeeded)
			f.ExpectWrite("controller", newDelegation(time.Minute), apierror.QuotaExceeded)
		})
	}
}
