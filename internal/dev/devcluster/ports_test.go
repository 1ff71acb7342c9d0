package devcluster

import (
	"os"
	"path/filepath"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
)

func TestPortsEndAtTheEphemeralRange(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ip_local_port_range")
	testutil.RequireEqual(t, "limit without the file", readPortLimit(path), defaultEphemeralStart)
	for content, expected := range map[string]int{"16384\t32767\n": 16384, "32768\t60999\n": 32768, "1024\t65535\n": defaultEphemeralStart} {
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		testutil.RequireEqual(t, "limit for "+content, readPortLimit(path), expected)
	}
}

func TestSavedPortIsReservedBeforeANewOneIsDrawn(t *testing.T) {
	// No other process draws a port below firstPort.
	savedPort := firstPort - 1
	reservation, err := reserveRange(savedPort, 1)
	for ; err != nil && savedPort > firstPort-minPortCount; reservation, err = reserveRange(savedPort, 1) {
		savedPort--
	}
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, reservation.Close())
	path := filepath.Join(t.TempDir(), "ports.json")
	testutil.RequireNoError(t, config.WriteJSON(path, map[string]int{"a1 grpc": savedPort}))

	allocator, err := newPortAllocator(path)
	testutil.RequireNoError(t, err)
	defer allocator.releasePorts()
	if reservation, err := reserveRange(savedPort, 1); err == nil {
		_ = reservation.Close()
		t.Errorf("the saved port %d is free for another name", savedPort)
	}
	port, err := allocator.reservePort("a1 grpc")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "port", port, savedPort)
}
