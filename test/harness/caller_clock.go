package harness

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
)

// NewCallerClockOptions returns the options of a cluster under may-freeze whose leases cover the checks with a caller's clock.
func NewCallerClockOptions(t testing.TB) devcluster.Options {
	return devcluster.Options{MayFreeze: true, IndependentCallers: true, VMClockFile: testutil.NewVMClock(t, true).Path}
}
