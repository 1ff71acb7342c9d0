//go:build integration

package faults

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// runUnderMayFreeze adds to runWithoutVMClock the variant in which leases cover the checks with a caller's clock.
func runUnderMayFreeze(t *testing.T, test func(*testing.T, devcluster.Options)) {
	runWithoutVMClock(t, test)
	t.Run("vmclock", func(t *testing.T) { test(t, harness.NewCallerClockOptions(t)) })
}

// runWithoutVMClock runs test under may-freeze, with and without the declaration independent_callers.
func runWithoutVMClock(t *testing.T, test func(*testing.T, devcluster.Options)) {
	t.Parallel()
	for _, isDeclared := range []bool{true, false} {
		t.Run(fmt.Sprint("independent_callers=", isDeclared), func(t *testing.T) {
			test(t, devcluster.Options{MayFreeze: true, IndependentCallers: isDeclared})
		})
	}
}
