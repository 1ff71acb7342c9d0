//go:build integration && !race

package server

import "testing"

// The race detector is excluded, because it makes the 65,536 goroutines of the fake backend too expensive.
func TestCallBeyondTheLimitOfAConnectionIsRefused(t *testing.T) {
	// memoryBytes lets one caller's share hold maxCallCount waiting checks.
	const maxCallCount, memoryBytes = 65536, 2 << 30
	f := startFixtureWithMemory(t, memoryBytes)
	connection, script := f.dialFrames(f.newClient("user:admin")), newFrameScript()
	defer connection.Close()
	for range maxCallCount {
		script.addCheck("waiting/x")
	}
	excessStreamID := script.addCheck("allowed/x")
	connection.sendBytes(script.takeBytes())
	if results := connection.readResults(1); results[excessStreamID] != "REFUSED_STREAM" {
		t.Fatalf("results = %v, expected a refusal of stream %d", results, excessStreamID)
	}
}
