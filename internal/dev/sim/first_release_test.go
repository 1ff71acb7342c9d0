package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

func TestPeersOfTheFirstReleaseAreRefused(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	upgraded := s.getMachine("c1")
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if path.to == upgraded.name {
			envelope.SupportedFormat = 0
		}
		return false
	}
	s.runFor(time.Second)
	status := upgraded.getStatus()
	if status.Ready || !strings.Contains(status.WaitingFor, "a1, a2, b1, b2") || !strings.Contains(status.OperatorAction, "eba8a79") {
		t.Errorf("ready = %t, waiting for %q, action %q; expected the upgrade step", status.Ready, status.WaitingFor, status.OperatorAction)
	}
	s.network.intercept = nil
	s.requireReady(upgraded)
}

// Such a coordinator does not look for restored disks. The other voters need not have heard the voter that causes it.
func TestNoColdStartUnderTheSecondReleaseBesideTheFirst(t *testing.T) {
	for name, isHeard := range map[string]bool{"heard": true, "not heard": false} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			s.network.intercept = func(path link, envelope *wire.Envelope) bool {
				switch path {
				case link{"a1", "b1"}:
					envelope.SupportedFormat = uint32(tables.Format2)
				case link{"c1", "b1"}:
					envelope.SupportedFormat = 0
					return !isHeard
				}
				return false
			}
			s.runFor(time.Second)
			s.cutPower(time.Second)
			s.bootAll()
			if s.runUntil(failoverTimeout, func() bool { return slices.ContainsFunc(s.machines, (*machine).isReady) }) {
				t.Error("the cluster started cold, expected that b1 refuses")
			}
			s.network.intercept = nil
			s.requireReady(s.machines...)
		})
	}
}
