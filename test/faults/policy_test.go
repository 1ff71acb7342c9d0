//go:build integration

package faults

import (
	"strings"
	"testing"
)

func TestPolicyHoldsWhileNodesFail(t *testing.T) {
	runScenario(t, scenarioOptions{hasPolicy: true}, func(s *scenario) {
		for _, fault := range []nodeFault{{"pause c1", "resume c1"}, {"kill a1;kill b2", "start a1;start b2"}} {
			for command := range strings.SplitSeq(fault.inject, ";") {
				s.inject("%s", command)
			}
			s.requireService("a2", "b1")
			for command := range strings.SplitSeq(fault.repair, ";") {
				s.inject("%s", command)
			}
			s.requireService(voters...)
		}
	})
}
