//go:build integration

package server

import (
	"io"
	"math"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

// Such a call could otherwise spend its subject's share long after its credential has expired.
func TestStalledCallDoesNotKeepItsCharge(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, startCall := range []func(*frameScript){
		func(s *frameScript) { s.announceMessage(pb.PermissionService_Revoke_FullMethodName, 100) },
		func(s *frameScript) { s.addCheck("allowed/x") },
	} {
		connection, script := f.dialFrames(f.newClient("service:a"), emptyStreamWindow), newFrameScript()
		defer connection.Close()
		testutil.RequireNoError(t, connection.SetDeadline(time.Time{}))
		startCall(script)
		connection.sendBytes(script.takeBytes())
		go func() { _, _ = io.Copy(io.Discard, connection) }()
		go func() {
			for connection.framer.WritePing(false, [8]byte{}) == nil {
				time.Sleep(20 * time.Second)
			}
		}()
	}
	f.waitForUsedBytes(8<<10, math.MaxInt)
	testutil.WaitUntil(t, 2*time.Minute, "no call is charged", func() bool { return f.server.API.Admission.GetUsedBytes() == 0 })
}
