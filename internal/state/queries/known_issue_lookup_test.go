package queries_test

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

// expectKnownMismatch marks a test in which the value called name is knownValue instead of expected.
func expectKnownMismatch[Value comparable](t *testing.T, name string, actual, expected, knownValue Value) {
	t.Helper()
	testutil.ExpectFailure(t, fmt.Sprintf("%s = %#v,", name, knownValue), func() error {
		if actual != expected {
			return fmt.Errorf("%s = %#v, expected %#v", name, actual, expected)
		}
		return nil
	})
}
