//go:build integration

package faults

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/dev/devcluster"
)

// runUnderMayFreeze runs test with and without the declaration independent_callers.
func runUnderMayFreeze(t *testing.T, test func(*testing.T, devcluster.Options)) {
	t.Parallel()
	for _, isDeclared := range []bool{true, false} {
		t.Run(fmt.Sprint("independent_callers=", isDeclared), func(t *testing.T) {
			test(t, devcluster.Options{MayFreeze: true, IndependentCallers: isDeclared})
		})
	}
}
