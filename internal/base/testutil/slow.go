package testutil

import "testing"

// SkipInQuickSuite skips a slow test unless the binary has the build tag "integration" or the race detector.
// It is for a test whose file also has quick tests or shared helpers. CI runs the test in both builds.
func SkipInQuickSuite(t testing.TB) {
	t.Helper()
	if isQuickSuite {
		t.Skip(`slow; needs -tags integration`)
	}
}
