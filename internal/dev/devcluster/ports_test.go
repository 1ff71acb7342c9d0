package devcluster

import (
	"path/filepath"
	"testing"

	"polaris.example/grantd/internal/base/loopback"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
)

func TestSavedPortIsReservedBeforeANewOneIsDrawn(t *testing.T) {
	// No other process draws a port below firstPort.
	const firstPort, minPortCount = 10000, 1000
	savedPort := firstPort - 1
	reservation, err := loopback.ReserveRange(savedPort, 1)
	for ; err != nil && savedPort > firstPort-minPortCount; reservation, err = loopback.ReserveRange(savedPort, 1) {
		savedPort--
	}
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, reservation.Close())
	path := filepath.Join(t.TempDir(), "ports.json")
	testutil.RequireNoError(t, config.WriteJSON(path, map[string]int{"a1 grpc": savedPort}))

	allocator, err := newPortAllocator(path)
	testutil.RequireNoError(t, err)
	defer allocator.releasePorts()
	if reservation, err := loopback.ReserveRange(savedPort, 1); err == nil {
		_ = reservation.Close()
		t.Errorf("the saved port %d is free for another name", savedPort)
	}
	port, err := allocator.reservePort("a1 grpc")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "port", port, savedPort)
}
