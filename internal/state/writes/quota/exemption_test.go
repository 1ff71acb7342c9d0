package quota_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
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

func TestShortDelegationsExceedTheBuiltInQuotaOnlyWithSpareCapacity(t *testing.T) {
	const writesPerEntry, entryCount = 5000, 51
	f, newDelegation := newController(t)
	for range entryCount {
		f.RepeatWrite("controller", writesPerEntry, func() *pb.Write { return newDelegation(time.Hour) })
	}
	f.ExpectWrite("controller", newDelegation(12*time.Hour), statetest.Succeeded)
	f.ExpectUsage("controller", 1, 0)
	testutil.RequireEqual(t, "the peak utilization is below 1%", f.Machine.GetSummary().GetPeakQuotaUtilization() < 0.01, true)

	f.Capacity = wire.Capacity_CAPACITY_SCARCE
	f.ExpectWrite("controller", newDelegation(time.Minute), apierror.QuotaExceeded, "255002", "little spare disk space or memory")
	f.DelegateGrant(f.IssueGrant("bob", time.Hour), "carol")
	f.Capacity = wire.Capacity_CAPACITY_SPARE
	f.ExpectWrite("controller", newDelegation(time.Minute), statetest.Succeeded)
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
	f, newDelegation := newController(t)
	newLargeDelegation := func() *pb.Write {
		write := newDelegation(time.Minute)
		write.GetDelegate().Subject, write.GetDelegate().Resource = strings.Repeat("s", 512), "docs/"+strings.Repeat("r", 2043)
		return write
	}
	for range 9 {
		f.RepeatWrite("controller", 5000, newLargeDelegation)
	}
	f.ExpectWrite("controller", newLargeDelegation(), apierror.QuotaExceeded, "67108864 bytes")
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
