// Package test holds the end-to-end tests. They use grantd as its users do: as
// real processes, with real sockets, TLS and disks.
//
// Tests that inject no fault share one cluster. The others start their own, one
// at a time, so that the suite fits on two cores under the race detector.
package test

import (
	"testing"

	"polaris.example/grantd/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// runOnEachInterface runs test as one subtest per interface.
func runOnEachInterface(t *testing.T, test func(t *testing.T, kind harness.Interface)) {
	t.Helper()
	for _, kind := range harness.Interfaces {
		t.Run(string(kind), func(t *testing.T) { test(t, kind) })
	}
}
