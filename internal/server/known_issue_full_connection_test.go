package server

import (
	"fmt"
	"testing"

	"golang.org/x/net/http2"

	"polaris.example/grantd/internal/base/testutil"
)

// A client holds back every call beyond the advertised limit, in the order of their arrival.
func TestKnownIssueRevokeWaitsForAStreamBehindABacklogOfChecks(t *testing.T) {
	const checkCount, answerCount = 1200, 20
	f := newFixture(t)
	backend := &slowCheckBackend{fakeBackend: f.backend}
	connection, script := f.startServer(backend).dialFrames(f.newClient("user:admin")), newFrameScript()
	defer connection.Close()
	defer backend.checkCountAtWrite.Store(1) // This ends the backend's delay.
	for range checkCount {
		script.addCheck("allowed/x")
	}
	go func() { _, _ = connection.Write(script.takeBytes()) }()
	var callLimit uint32
	for len(connection.endedStreams) < answerCount {
		if settings, isSettings := connection.readFrame().(*http2.SettingsFrame); isSettings {
			if limit, hasLimit := settings.Value(http2.SettingMaxConcurrentStreams); hasLimit {
				callLimit = limit
			}
		}
	}
	testutil.ExpectFailure(t, "no stream for a revoke", func() error {
		if callLimit <= checkCount-answerCount {
			return fmt.Errorf("the limit of %d calls leaves no stream for a revoke behind %d checks", callLimit, checkCount-answerCount)
		}
		return nil
	})
}
