package testutil

import (
	"strings"
	"testing"
)

// ExpectFailure marks the test of a known issue. verify asserts the correct behavior, after the test's set-up.
// The test is skipped if verify returns an error that contains expectedError, and fails otherwise.
func ExpectFailure(t testing.TB, expectedError string, verify func() error) {
	t.Helper()
	switch err := verify(); {
	case err == nil:
		t.Fatalf("the known issue %q did not occur; if it is fixed, remove ExpectFailure and its row in docs/known-issues.md", expectedError)
	case expectedError == "" || !strings.Contains(err.Error(), expectedError):
		t.Fatalf("the test failed with %q, expected the known issue %q", err, expectedError)
	default:
		t.Skipf("known issue: %v", err)
	}
}
